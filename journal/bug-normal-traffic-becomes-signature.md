# Normal traffic became a signature

Found by independent testers (models). A periodic service lost 79%, a transfer that reconnected beside a plain limit
90%, and clients that left a failed customer link 89%.

**Cause.** A signature condemned a link whatever its earlier peak. But the profile gives only a mean, a partial profile
lacks whole services, and the drops of a plain rule on one link were credited to a source on another.

**Fix.** A peak is compared with a peak on the same link: such signatures need a failed handshake there or the link's
ceiling exceeded. For a partial profile, that ceiling hid floods of under 20 pps on idle links, so any rise above the
earlier peak suffices.

**Cost.** A flood with a header value that normal packets also have is not limited while it is within its link's
ceiling.

**Test.** `InnocentTrafficTest`: `PeriodicServiceWithinItsEarlierPeak`, `TransferThatReconnectsBesidePlainLimit` and
`ClientsThatLeaveAFailedCustomerLink`.
