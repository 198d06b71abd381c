# Audit filters omitted matching records

**How it showed.** Found by an independent tester (a model). `--incident` lacked a rate change that had been made with
that identifier, `--destination` lacked overrides, rate changes and closes, and `--actor detector:a-victim` failed.

**Cause.** A change is stored under the primary identifier, and only an opening names a destination. The filters looked
at one event at a time. The CLI validated query values as names instead of encoding them.

**Fix.** The incident filter covers all merged identifiers. The destination filter first reads the log for the openings
that overlap it, and also selects revocations of all leases. The CLI percent-encodes its values.

**Cost.** A query by destination reads the whole log once more. The catalog could not replace that pass, because it
keeps only 10,000 closed incidents.

**Test.** `test_audit_filter_covers_merged_identifiers`, `test_audit_filter_by_destination_includes_changes_and_closes`,
and `--actor` in `test_cli.py`.
