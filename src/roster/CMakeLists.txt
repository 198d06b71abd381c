bifrost_add_module(roster bifrost_common OpenSSL::Crypto)
target_compile_definitions(bifrost_roster PRIVATE BIFROST_VERSION="${PROJECT_VERSION}")
