bifrost_add_module(manager bifrost_flow bifrost_incident bifrost_lease bifrost_store
                   bifrost_trace PkgConfig::xxhash)
