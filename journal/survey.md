# Surveying before sending samples

**Partly superseded** by [match-forwarding.md](match-forwarding.md): a round that places limits now follows its matches first.
The [last section](#surveys-without-signatures) describes the present survey.

## Problem

A first round carried 4,096 samples, 147 KB for IPv4, to every member. The first run at 200 networks,
1,000 probes and 20 incidents showed managers sending 647 MB/s for 7 s, half of it to each other. At
1,000 networks and 100 incidents that extrapolates to 15 GB between managers for one round each, and
1.5 GB through a hub with 100 neighbors. Yet a flood with 12 entries touches about 40 members.

## Options

| Option | Assessment |
|---|---|
| A smaller first round | Not built. 512 samples are still 1.8 GB in all, and an entry with 1% of the flood expects 5 matches where it needs 16 |
| Follow the matches | Not built for incidents. It breaks P1 behind a failed or unprobed member ([recursion.md](recursion.md)) |
| A member pulls the samples from its upstream relay | Not built. It takes the same extra round trip as a survey and adds state to relays |
| Survey, then samples to the candidates | Chosen |

A survey is an ordinary query with one sample per destination slot and a widened window, so
authorization, scope computation, delegation and the accounting of unreached members are unchanged.
Absence needs an explicit signed flag; any other answer makes the member a candidate. Candidates get
the samples in batches as their answers arrive, so that one dead member does not hold back the rest.

## Results

At 1,000 networks a round has 40 to 70 candidates. Before samples were packed, it moved 14 MB between
managers, against 147 MB computed for the plain query. We did not run 1,000 networks without surveys.
The price is a second pass over the tree, so alliances under 100 members skip it. That threshold is an
estimate, not a measured optimum.

Two things went wrong at first.

- An incident evaluated a round after 1 s if at most 10% of the members were missing, and started the
  next. With a survey, the missing few are exactly the members that saw the flood, so every incident
  doubled its own load. Surveyed rounds now get one more second for both that wait and the timeout.
- A hub checked its hundreds of probes twice, and nearly always became a candidate. A member with more
  than 64 probes now asks for the samples at once, and any member answers at its first positive probe.

[scale.md](scale.md) has the runs.

## Limit

A survey saves only what summaries can exclude. A link with many thousands of destinations a second,
or a watched prefix shorter than /22, makes every member a candidate.

## With the order in the query

The survey puts two more one-way trips before the limit. `bifrost-simulate` on `generate --networks 1000
--probes 5000 --incidents 6 --round-trip-ms 80 --duration-s 24 --traces 0 --flood-pps 12000 --seed 5`, one
run each, in simulated time without CPU limits. Bytes are those of delegations and replies in the whole run.

| Option | Limited, median and slowest | MB | Messages |
|---|---|---|---|
| Candidates are batched for half of the elapsed time | 0.82, 0.86 s | 60 | 60,817 |
| For 20 ms, unless the origin is overloaded (**chosen**) | 0.64, 0.70 s | 71 | 69,745 |
| The first row, and the samples also follow the matches hop by hop (`has_fast_path`, off) | 0.45, 0.57 s | 114 | 76,585 |

The fast path is the fastest for a single incident. Every member on the flood's paths then gets the samples
twice or more, and 100 simultaneous incidents are limited by CPU, so it is off. Using its answers in place of the
second phase would remove the duplicates; that is not built.

## Surveys without signatures

A signed survey cost about 0.4 s of CPU time at 1,000 members, of which 0.15 s were signatures and the rest messages, timers
and per-request state. A hundred a second would need 40 cores. P1 needs a statement of every member, so the floor is one check per
member and incident; the question was how cheap that check can be.

| Option | Assessment |
|---|---|
| One signature over a Merkle tree of a member's answers | Not built. It saves only the signing. Each member still verifies each request and each origin N answers: about 0.11 s of the 0.15 s |
| Relays aggregate and sign | A relay could forge "not seen" |
| Members publish their summaries | Quadratic traffic, and it discloses destinations |
| A MAC per member in the request, and one in the answer | Not built. The request grows by 16 bytes per member below a relay |
| **The answer is a MAC of the question and the verdict, and the question has none** | Chosen |

A question needed authentication only because its answer tells who carries traffic to a destination. A tag that hides the verdict
removes that reason. The origin tries the five verdicts. The keys come from X25519 on the members' signing keys, so the roster is unchanged.
Deriving a key costs more than the two signatures that it replaces, and in a burst every origin is new, so managers derive all keys in advance.

The rest follows from treating the survey as best effort in front of the signed one:

- No failover, acknowledgment or admission queue. A relay slices a preorder tree and adds an offset to each tag's index.
- A flush is immediate after a quiet time, and otherwise every 100 ms. In `SurveyServiceTest`, 100 surveys of 200 members take under a fifth of
  the messages of separate ones.
- No reference time is translated. The member checks every instant that the origin's timeout allows, which widens its window by up to 6 s.

With 150 networks on real daemons, 17 rounds got 2,080 tags and needed no signed survey. Their 1,168 signature checks were all for
queries with samples, counts and orders; signed surveys would have added about 4,200.

### What the first full-size runs showed

Lateness caused further work on 48 hosts with 1,000 alerts:

| Symptom | Cause | Change |
|---|---|---|
| 13 probe calls per link and second | I blamed urgent surveys, which waited only 100 ms for a new summary. Most were in fact the broadcasts of reflection rounds | While surveys are frequent, all queries share two summaries a second. It bounds what surveys could cause |
| 7,000 to 22,000 members a second got a signed survey | Silence behind a late hub ended the unsigned one | 64 or more silent members get a second unsigned attempt around the silent relay, and are awaited |

Two older choices did the same. A hub whose probe process was late had every link unknown, so it forwarded the samples to all of its
neighbors, and then sent an answer that the origin discarded for its size. It now forwards over at most four such links and answers `busy`.
These four changes went in together and were not measured separately.

### Doubt no longer pulls the samples

A late summary, a gap or a dead probe made a member ask for the whole batch, only to answer `unknown` for it. Members per survey that got it rose from 52 to 295 as the
probes fell behind.

| Option | Assessment |
|---|---|
| Ask the probe about the destination alone | That is the summary request, which is what was late. A second request would queue behind it |
| A further verdict of the unsigned survey | Not built. P1 needs each gap's link, reason and interval, which a tag cannot carry |
| **The signed survey returns the gaps, and the origin derives the unknown samples** | Chosen. It needs no new field: an origin of 3ceab89 sends the samples to any member whose answer has links |

Such a member now costs two signatures and one sample, as it did beside the batch. The signed survey waits 2 s for a probe, which the survey and the lookup together did before.
A round that was sent again to under 100 late members also skipped the survey, although most of them carry none of its packets. It is now surveyed from 16,384 samples in all.
Unit tests show that neither sends the samples; the gain at 1,000 networks was not measured alone.

### Sending only the matching samples: not built

Each sample needs only its own path, which would save about three quarters of the bytes. This is reasoned, not measured.

- **Authentication.** An ingress places a limit on the samples, so they must be the origin's. The samples of one path are a random subset, and a Merkle
  proof for a subset of density p takes about log2(1/p) hashes of 16 bytes per sample, beside a sample of 16 bytes. That breaks even at a third.
- **Bias.** Even with proofs, a relay could withhold the completed handshakes and so turn a verdict into `flood`. The origin can query
  the remainder, but the limit is in force by then.
- **Several paths.** A member with two downstream neighbors gets two subsets at different times and must search and sign twice. The managers' profile
  is dominated by wakeups and not by bytes, so CPU time would rise.
- **Within a member**, searching the outbound links first and only their matches on the inbound ones needs no trust. It saves about a third of the lookups'
  bytes, adds a stage before every limit, and is wrong for lossy probes and for samples that were dropped inside the member.

Samples therefore stay whole, and go only to the members and probe processes that carry traffic to the destination.
