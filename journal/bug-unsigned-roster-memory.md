# An unsigned roster takes 1.4 GiB

**Found by:** an independent tester (a model).

**Symptom:** A neighbor sent 8 MiB of empty tables as a newer roster.

**Cause:** A roster's signatures cover its parsed content, so parsing comes first, and it took 500 bytes for each table.

**Fix:** A limit bounds the parsed size. The scan that precedes the TOML parser refuses over 200,000 settings and tables
or 500,000 list entries, in any file.

**Cost:** A roster is limited to about 9,000 members.

**Test:** `TomlSizeTest.RefusesMillionsOfTablesOrEntriesButNotLargestRoster`.
