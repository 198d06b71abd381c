bifrost_add_module(dataplane bifrost_lease bifrost_rpc bifrost_xdp nlohmann_json::nlohmann_json
                   PkgConfig::mnl PkgConfig::nftables PkgConfig::nftnl PkgConfig::sodium)
bifrost_embed_bpf_object(bifrost_dataplane bpf/limiter.c)
