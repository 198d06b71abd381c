# Small faults of the console's navigation and layout

**Found by:** a tester (a model), in the console.

**Symptom:** With a frozen manager, a click removed the banner and left a blank page, and a sign-in ended without a form. "Older" kept the
scroll position. The filter box claimed that nothing matched although there were more pages. A customer was offered a close that it may not
make, and five of its tabs exceeded the read quota. Some labels were cut or wrapped.

**Cause:** The refresh's error was no state of the page, and each keystroke loaded the page's data again.

**Fix:** The page keeps that error, and a page's loader returns a function that renders its data again. A customer polls every 2 s, and its
incidents have `may_close`.

**Cost:** A customer's page is up to 2 s old.

**Tests:** `test_read_only_user_sees_failures`, `test_note_reaches_the_chosen_customer_whole`. The scroll position, the filter's text and
the styles have none.
