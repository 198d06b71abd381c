# Console tests fail now and then

**Found by:** a review of the project's records (a model).

**Symptom:** The browser driver exited at its start, and the tests hid that with three attempts.

**Cause:** Its port was free between the choice and the bind, so another test could take it.

**Fix:** The test keeps the port bound, with SO_REUSEADDR, until the driver listens. The retry is gone.

**Cost:** None.

**Test:** Every test in `test_console.py`.
