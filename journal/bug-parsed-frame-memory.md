# One frame takes hundreds of megabytes

**Found by:** an independent tester (a model).

**Symptom:** An 8 MiB frame of empty submessages took 569 MiB, even of a type that its sender may not send.

**Cause:** Only the serialized size had a limit.

**Fix:** A limit bounds the parsed size. Envelopes, requests and answers over 256 KiB are first parsed into an arena,
from a stream that ends once the arena holds 48 MiB.

**Failed attempts:** Counting fields without a schema cannot tell a submessage from the signed payloads that a relay
combines, so it could close an honest relay's connection. It was not built.

**Cost:** Such messages are parsed twice. An answer of 0.4.0 with over 4 MiB of the smallest matches may be
`invalid_answer`.

**Test:** `BoundedMessageTest`.
