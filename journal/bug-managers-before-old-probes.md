# Upgrading managers before probes of 0.3.0 limited an innocent link

**How it showed.** The [review of 0.4.0](release-review-040.md#in-the-lab) saw it for 2 of 48 destinations, in one of
three runs, at a commit before that release. The limits dropped nothing.

**Attempt.** Three members of 0.3.0 had nine DNS floods and three SYN floods, each beside 40 pps of clients at another
member. The victim's managers were upgraded, and its probes 1 or 20 s later. Three runs upgraded to this release and two
to 0.4.0, four of them after the other members. None limited a clients' link.

**Result.** Not reproduced, so it has no diagnosis, fix or test. A test that imitates old probes would only show an invented cause.
The documented order upgrades the probes first.
