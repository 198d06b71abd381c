# Abandoned reads exclude every client

**Found by:** CI, in `test_burst_of_host_alerts_fits_rule_capacity`.

**Symptom:** After 1,000 alerts, about 1,500 clients polled the merged incident with a timeout of 2 s. For the remaining 27 and
41 s of two runs, neither replica answered a read in time, and new clients got 503 `busy`.

**Cause:** The server did not notice that a client had gone while its request was queued. The request kept one of the 2,048
connections and was carried out, so the queue held 30 s of work whose results nobody read.

**Fix:** Only a waiting client holds a connection and causes a read. Once a response is 1 s overdue, the server checks for the
client's FIN. The connection then stops counting toward the limit, and a queued `GET` is refused. Changes are still carried out.
Two further runs had no 503.

**Cost:** A client that closes its sending side after a `GET` cannot be told from one that has gone. It gets 503 if the request
is still queued after 1 s.

**Tests:** `HttpServerTest.DisconnectedClientCancelsItsRequestAndExcludesNoOther`,
`CallQueueTest.RefusesCallThatWasCancelledWhileItWaited`.
