# A webhook's token crossed the network unencrypted

**How it showed.** A model that reviewed 0.4.0 read it in the source: `token_file` with an `http://` URL was accepted.

**Cause.** The API and the socket data plane refuse plaintext beyond loopback. The webhook had no such check.

**Fix.** It has the same check, and the same `allow_plaintext` for a protected network.

**Cost.** A manager with such a configuration does not start until it is changed. `config check` reports it.

**Test.** `WebhookConfigTest.RejectsTokenThatWouldCrossTheNetworkUnencrypted`.
