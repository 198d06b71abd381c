bifrost_add_module(xdp bifrost_common PkgConfig::bpf PkgConfig::mnl)
