file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
add_executable(bifrost-bench ${sources})
target_link_libraries(bifrost-bench PRIVATE bifrost_lab bifrost_manager bifrost_probe
                                            bifrost_simulation bifrost_test_support
                                            CLI11::CLI11 nlohmann_json::nlohmann_json)
bifrost_embed_bpf_object(bifrost-bench bpf/syn_generator.c)
