# Defines the static library bifrost_<name> from the current directory's source files.
# The remaining arguments are its dependencies. main.cc belongs to an executable.
function(bifrost_add_module name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc *.h)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(bifrost_${name} STATIC ${sources})
  set_target_properties(bifrost_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(bifrost_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(bifrost_${name} PUBLIC ${ARGN})
endfunction()

# Compiles the BPF program `source`, DIRECTORY/NAME.c, and lets `target` include it as "NAME.inc" in
# the format of EmbedFiles.cmake.
function(bifrost_embed_bpf_object target source)
  cmake_path(GET source STEM name)
  set(embed_script ${PROJECT_SOURCE_DIR}/cmake/EmbedFiles.cmake)
  add_custom_command(
    OUTPUT ${name}.inc
    # -g produces the type information that the kernel needs. Version 3 has atomic operations.
    COMMAND ${BIFROST_BPF_COMPILER} -target bpfel -mcpu=v3 -O2 -g -Wall -Wextra
            -Wno-missing-field-initializers -ffile-prefix-map=${PROJECT_SOURCE_DIR}=.
            -fdebug-compilation-dir=. -isystem /usr/include/${CMAKE_LIBRARY_ARCHITECTURE}
            -MD -MF ${name}.d -MT ${name}.inc -c ${CMAKE_CURRENT_SOURCE_DIR}/${source} -o ${name}.o
    COMMAND ${CMAKE_COMMAND} -DINPUTS=${name}.o -DOUTPUT=${name}.inc -P ${embed_script}
    DEPENDS ${source} ${embed_script}
    DEPFILE ${name}.d
    VERBATIM)
  target_sources(${target} PRIVATE ${name}.inc)
  target_include_directories(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
endfunction()
