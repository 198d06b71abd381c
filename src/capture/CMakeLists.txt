bifrost_add_module(capture bifrost_digest bifrost_xdp PkgConfig::mnl)
bifrost_embed_bpf_object(bifrost_capture bpf/capture.c)
