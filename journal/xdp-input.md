# Capture at line rate

## Problem

Digesting a packet takes about 20 ns, but `af_packet` capture took 400 to 700 ns, most of it in softirqs that no benchmark counted. With
four receive queues, all CPUs filled one ring under one lock, and each packet cost two to five times as much. An XDP limiter also hid its drops from the probe.
The current figures are in [performance.md](../docs/performance.md#capture).

## Rings for af_packet

| Option | Outcome |
|---|---|
| A thread and a ring per queue | Not built. Each thread has staging memory, samples and a flow table, which 64 queues would multiply |
| A ring per CPU | Not built. Opening a ring takes several RCU grace periods |
| A ring per queue, by `PACKET_FANOUT_CPU` | Queues on CPUs 0, 4, 8 and 12 would share one of four rings |
| A ring per queue, by `PACKET_FANOUT_QM` | No gain: 862 to 1,444 ns in the kernel with four queues, against 958 to 1,218 with one ring. veth records no queue, so every frame had the index 0. A unit test that only counted the rings passed |
| **A classic BPF program: the queue, or else the CPU** | Chosen. A few threads divide the rings among themselves |

## What XDP hands over

| Option | Outcome |
|---|---|
| The digest input, parsed in BPF | Not built. It would be a second parser for a dozen link headers, three tunnels, pseudowires and ICMP quotes, within the verifier's limits. It saves half a cache line and about 2 ns of vector parsing |
| `BPF_MAP_TYPE_RINGBUF` | Not built. It takes a spin lock per record, and cannot skip a block unread |
| AF_XDP | 271 to 334 ns in the kernel in copy mode, against 29 to 49. A redirected frame reaches neither the limiter nor the router. `bench/alternatives/` has it |
| **The first 60 or 124 bytes, or the whole frame when in doubt** | Chosen. The program knows only VLAN tags and the two IP headers. Tests compare its records with those of whole frames, also for 5,000 damaged ones |

Linux 6.1 rejected the first version, whose two bounds on the copy's length the compiler had merged into one comparison. Under QEMU it now loads the program with all settings; only a recent kernel has run it.

Rings are per CPU, because a bond's ports share queue indexes and TUN has several writers per queue.

### One pool of blocks

Each CPU first had a fixed ring of up to 32 MiB. With 32 CPUs and four queues, 7/8 of the 1 GiB stayed unused, and the rest held 46 ms of 45 Mpps. I had rejected a pool because
an idle CPU keeps its half-filled block, but that is 32 KiB. A ring is now a chain of blocks, and a CPU takes one from the pool with a compare-and-swap per 511 frames.

| Variant | Runs of 6 s at 45 Mpps with a loss, on an idle Zen 3 | Sender's ns per frame at 20 Mpps, two runs on a shared Zen 5 |
|---|---|---|
| Fixed rings | 5 of 6, with a third of the answers `unknown` | 63 to 67 |
| The pool as a stack | 0 of 6, but the senders reached only 38 to 42 Mpps | 77 to 78 |
| **The pool as a queue** | See [performance.md](../docs/performance.md#capture) | 66 |

I expected the stack to win, since it reuses 11 MB where the queue cycles through 1 GiB. But its lines are still in a reader's cache, and taking them from there costs more than a streamed miss.

The same change made skipping wait for a backlog of 250 ms, and the two were not measured apart. Before, a reader that was never idle for 0.2 s skipped blocks even when it was 5 ms behind.
Debian's 6.1 loads the program under QEMU.

A ring is assigned to a reader at its first frame, since the numbers of the receiving CPUs follow no pattern.

### Discarding

`XDP_PASS` makes the kernel build a socket buffer for each mirrored frame, only to drop it. That took 370 to 530 ns on veth instead of 29 to 49, which is nearly all of the gain.
`discard_frames` is still off by default: a bridge, or another tool on the same mirror, would silently lose its frames. A router needs the buffers anyway, with
either input, and its limiter drops the flood before they are built.

A killed probe must not keep discarding, or an `af_packet` probe that replaces it would answer "not seen". The program therefore sits in an array that only the process holds.

On veth, the control decides the ratio. That of `af_packet` has no receiver, so it already pays for the stack, while a control with `XDP_DROP` charges the stack to the `xdp` input.
Above a bare `XDP_PASS`, the kernel's part was 43 to 78 ns instead of 480 to 510 (three runs on a shared host). The benchmark has both rows.

### Frames that never reach the program

Without `discard_frames`, the benchmark missed up to 1.2% of the frames. I suspected the rings or the count. The sender's `tx_dropped` accounted for every one: 2,400 and 2,979 in two
of six runs. With an XDP program, a veth queues frames in a ring of 256, and the benchmark's sender ignored the `EBUSY` of a full one. The probe answered "not seen" for
those frames, as it did for a NIC's missed ones, although the kernel counts both.

| Source of the counters | Outcome |
|---|---|
| Netlink, in the capture thread | It takes the RTNL lock, which another interface's reset holds for seconds |
| sysfs | It shows the namespace that mounted it, and no peer in another one |
| `/proc/net/dev` | It adds `rx_dropped`, which counts frames that were captured |
| **Netlink, on one further thread** | Chosen. An answer between a drop and the next reading is still "not seen"; a NIC's driver updates its counters up to 2 s late anyway |

Only the veth counter has been tested.

## Sharing the hook

| Option | Outcome |
|---|---|
| libxdp's dispatcher | Not built. It finds programs by their ID, which needs `CAP_SYS_ADMIN` |
| One program that does both | Either daemon's restart or upgrade would replace the other's code |
| **A dispatcher of two tail calls, with its array pinned** | Chosen. Only a probe creates one, so an enforcer without such a probe runs and downgrades as before |

The dispatcher and the extra tail call each took 0.6% of three CPUs at 12 Mpps, which is 1.5 ns a packet. The capture program took 9 ns.

Sent frames stay with `af_packet`. A tc program would see them before segmentation, and would leave a filter behind.

## Recording only the alliance's prefixes

A probe could skip packets of which neither the destination nor, for traces of reflected requests, the source is a member's.

| | All packets | Only the alliance's, a part p |
|---|---|---|
| Filters at 148.8 Mpps | 26.6 GB and 354 MB/s | p times that |
| The same during a flood on a member | The same | No saving: p is near 1, and the flood decides the size |
| CPU per packet | Under 20 ns, of which hashing, staging and sealing are about half | Two searches more: one took 8.6 ns in 100 ranges and 23.5 ns in 10,000, with AVX2 gathers |
| A prefix that joins the roster | Traced at once | `unknown` for 75 s, which needs a new kind of gap for each destination |

It was not built. It saves memory only while memory is plentiful, and costs more CPU than it saves.

## What stands in the way

- A veth sender costs 1,000 to 1,400 ns a packet, so the veth cases run below 1 Mpps per queue. There a victim's probe spends most of its time on fixed costs: 250 wakeups a second
  per thread, and up to 65,000 kept SYNs a second. The process takes 130 to 210 ns a packet there, and 43 to 48 at 45 Mpps with 5,000 lookups a second.
- At 45 Mpps that is still twice the in-memory pipeline. The rest is the read of a cache line that another core wrote (4 ns), lookups, disk writes, and the first use of
  the filters' pages, which was 14% of a profile in this virtual machine.
- At 148.8 Mpps, twelve threads took 5.3 to 5.6 cores and lost 0.6 to 0.7% of the packets, and lookups had a p99 of 0.6 to 0.9 s. A bucket holds 4 million packets, so 35 close
  each second, and one event loop rotates, writes and searches all of them. Larger buckets or a loop per direction are the next step.
