# The backup omitted the sampled links' ceilings and profiles

**Found by** a tester (a model). After a restore during a flood, a link that the operator had ordered got a rule on all UDP beside its signature's, which left the clients 7%.

**Cause.** The manual's command listed the files to copy, and lacked `flow_rates/`, `revocations/` and `audited_settings.json`. Without a profile there is no signature, and an order limits whatever exceeds its rate.

**Fix.** The command copies everything but the databases and temporary files, so that it also covers later files.

**Test.** `test_backup_of_a_symbolic_link_includes_the_archive` runs the manual's command.

**Left.** By the source, a driver with an empty disk and no probe of the victim places the same rule under an order. That was not run.
