bifrost_add_module(simulation bifrost_app bifrost_lab bifrost_test_support)

add_executable(bifrost-simulate main.cc)
target_link_libraries(bifrost-simulate PRIVATE bifrost_simulation CLI11::CLI11)
