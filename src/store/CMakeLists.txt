bifrost_add_module(store bifrost_common SQLite::SQLite3 PkgConfig::zstd)
