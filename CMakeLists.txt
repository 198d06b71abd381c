cmake_minimum_required(VERSION 3.25)
project(bifrost VERSION 0.5.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()

# Parsing headers dominates the compile time, so one translation unit per target takes a third of the
# CPU time. File-local names must therefore be unique within a directory.
option(CMAKE_UNITY_BUILD "Compile each target as one translation unit" ON)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)
option(BIFROST_BUILD_TESTS "Build the tests and benchmarks" OFF)
option(BIFROST_BUILD_FUZZERS "Build the libFuzzer targets; needs Clang" OFF)
set(BIFROST_SANITIZERS "" CACHE STRING "Value of -fsanitize, such as address,undefined")

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fstack-protector-strong)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # GCC 12 reports false positives in std::string concatenation (GCC bug 105329).
  add_compile_options(-Wno-restrict)
  # In a unity build it takes each source file for a header.
  add_compile_options(-Wno-subobject-linkage)
  # Asio uses memory fences, which ThreadSanitizer ignores; its locks provide the ordering too.
  add_compile_options(-Wno-tsan)
else()
  # Clang reports a deprecated call inside libstdc++ 12's std::stable_sort. GCC keeps this warning.
  add_compile_options(-Wno-deprecated-declarations)
endif()
if(BIFROST_SANITIZERS)
  add_compile_options(-fsanitize=${BIFROST_SANITIZERS} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${BIFROST_SANITIZERS})
  if(CMAKE_CXX_COMPILER_ID STREQUAL "Clang")
    # A static runtime crashes when the lab preloads its library.
    execute_process(COMMAND ${CMAKE_CXX_COMPILER} -print-resource-dir OUTPUT_VARIABLE clang_directory
                    OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
    add_link_options(-shared-libsan LINKER:-rpath,${clang_directory}/lib/linux)
  endif()
  # Instrumentation causes false positives in library headers.
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
  # It also prevents the unrolling that a pragma requests.
  add_compile_options($<$<CXX_COMPILER_ID:Clang>:-Wno-pass-failed>)
endif()

if(BIFROST_BUILD_FUZZERS)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()

include(GNUInstallDirs)
include(cmake/Dependencies.cmake)
include(cmake/Modules.cmake)

add_subdirectory(proto)
# A module depends only on those before it. reflection follows the subdirectories of incident.
foreach(module common packet digest roster trace profile evidence lease catalog incident reflection
               store xdp capture rpc http dataplane publication probe flow manager enforcer api
               onboarding cli app)
  add_subdirectory(src/${module})
endforeach()
add_subdirectory(lab)

add_subdirectory(packaging)

if(BIFROST_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(bench)
endif()
