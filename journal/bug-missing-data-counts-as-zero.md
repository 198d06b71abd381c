# Missing data got clean links limited

Found by the simulator, and traced by an independent tester (a model).

**Cause.** A history round ran before any profile. One failed poll turned the rate test on for all vectors of uploads
and link samples. One round without outcomes counted as an asymmetric route. A missing count lost the link's ceiling.
The samples of one group confirmed a link for another. A vector that a partial profile lacked turned the rate test off.

**Fix.** Missing is not zero. The history waits for the first profile, the victim's labels outlast a failed poll by 10
s, answers count as hidden after 2 s, a ceiling outlasts its count, and each group passes the evidence test by itself.

**Cost.** A flood whose answers take another route is limited up to 2 s later.

**Test.** The schedule files `history-before-profile`, `failed-poll`, `burst-without-outcomes`, `missing-count`,
`false-match-verdict` and `spurious-signature-time`.
