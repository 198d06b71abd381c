# A restarted manager answered a revocation with 404

**How it showed.** Found by an independent tester (a model). While the enforcer was down, the revocation of a limit in
force got 404.

**Cause.** Only the enforcer's table and revoked audit records were searched.

**Fix.** 404 needs an answer from every enforcer, and is 503 otherwise. A lease that the audit log shows as live can
be revoked.

**Cost.** None.

**Test.** `RevocationTest.RestartedManagerRevokesWhileEnforcerIsDown`.
