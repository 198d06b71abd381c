# A crash just after the first round lost its names

Found by the simulator (`varied` 201103412). The victim's managers were killed 0.8 s after the alert, and stayed down for a minute.

**Cause.** Findings were first stored after 1 s. By then the limit hid the flood, so the history had too few samples to name it again.

**Fix.** The first name is stored at the next update, within 0.2 s.

**Cost.** Up to one more write per incident. A crash within those 0.2 s still loses the name.

**Test.** `StoredFindingsTest.FirstNameOutlastsACrashWithinASecond`.
