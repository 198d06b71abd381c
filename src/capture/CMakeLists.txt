bifrost_add_module(capture bifrost_digest PkgConfig::mnl)
