bifrost_add_module(incident bifrost_catalog bifrost_evidence bifrost_lease bifrost_roster bifrost_trace)

set_target_properties(bifrost_incident PROPERTIES UNITY_BUILD_MODE GROUP)
foreach(directory . sampling planning leasing findings)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cc)
  target_sources(bifrost_incident PRIVATE ${sources})
  string(MAKE_C_IDENTIFIER ${directory} group)
  set_source_files_properties(${sources} PROPERTIES UNITY_GROUP ${group})
endforeach()
