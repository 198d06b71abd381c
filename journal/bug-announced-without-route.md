# A FlowSpec lease stayed announced without its route

**How it showed.** Found by an independent tester (a model), with the enforcer paused.

**Cause.** A manager changed the state only on disconnecting, about 12 s after the last heartbeat. A router's hold time
is 3 to 9 s.

**Fix.** The state is derived when it is read. It is `pending` while a heartbeat is overdue or a command has timed out.
A lease list sends a command first, so it is exact. The report to a requester can still lag by up to 7.2 s.

**Test.** `LifetimeTest.IsAnnouncedOnlyWhileTheEnforcerResponds`, and `test_lease_state_follows_flowspec_route` with BIRD.
