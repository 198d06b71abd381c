# Surveying before sending samples

**Partly superseded** by [match-forwarding.md](match-forwarding.md): a round that places limits now follows its matches first.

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
