# A manager's failed reload applied the tokens, without an audit record

**Found by:** an independent tester (a model).

**Symptom:** A reload that could not bind a flow export port logged "keeping the previous [api]", but a new operator token worked.

**Cause:** The tokens were replaced before the last step that could fail.

**Fix:** The ports are bound first. The API's reload is the last step that can fail, and is atomic itself.

**Test:** `test_failed_reload_applies_no_token`.
