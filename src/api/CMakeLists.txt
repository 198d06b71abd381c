bifrost_add_module(api bifrost_capture bifrost_http bifrost_manager bifrost_publication bifrost_rpc PkgConfig::jose)
target_compile_definitions(bifrost_api PRIVATE BIFROST_VERSION="${PROJECT_VERSION}")

file(GLOB embedded_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/*)
list(FILTER embedded_files INCLUDE REGEX "\\.(css|html|js|svg)$")
list(APPEND embedded_files ${PROJECT_SOURCE_DIR}/docs/openapi.yaml)
set(embed_script ${PROJECT_SOURCE_DIR}/cmake/EmbedFiles.cmake)
add_custom_command(
  OUTPUT embedded_files.inc
  COMMAND ${CMAKE_COMMAND} "-DINPUTS=${embedded_files}" -DOUTPUT=embedded_files.inc
          -P ${embed_script}
  DEPENDS ${embedded_files} ${embed_script}
  VERBATIM)
target_sources(bifrost_api PRIVATE embedded_files.inc)
target_include_directories(bifrost_api PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
