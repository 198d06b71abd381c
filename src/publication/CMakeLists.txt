bifrost_add_module(publication bifrost_dataplane bifrost_rpc bifrost_store bifrost_trace
                   PkgConfig::rtr)
