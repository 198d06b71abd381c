bifrost_add_module(manager bifrost_capture bifrost_incident bifrost_lease bifrost_store
                   bifrost_trace PkgConfig::xxhash)
