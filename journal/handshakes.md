# A burst shares a few handshakes

## The problem

A connection carries one transfer at a time, so a burst of 100 reads opened 100 connections. Without TLS that costs nothing to speak of. With it, each cost the client about 4 ms of processor, and
[the audit](audit.md#the-sixth-audit-bursts-of-new-connections) showed what followed. The handshakes took longer than a read's 30 ms of patience, so the healthy holder was called silent, and the half-finished connections were closed.
That spent the retry budget, after which reads waited half a second or more on the holder that really was paused.

## First we treated the symptoms

- A handshake that outlasts its read is left to finish, for up to a second.
- Handshakes take turns in a line, those begun first, and the time in that line is not the node's silence. Before, every waiting one had looked again each 200 µs.
- A holder that is answering other reads is not ruled out, and is preferred to one that answers nobody.
- Patience does not double so far that no time is left for another source.
- Connections that are given up are closed a few at a time. This was dropped again before it was committed, since the next step made it needless.

That mended the audit's 100 reads, and not its 2,000. With no fault at all those still took 5 s, all of it handshakes. We had by then patched floods three times, each time by making thousands of connections cheaper to open or to close.

## Then we stopped opening them

A thread now has at most four handshakes under way with a node. Other transfers wait in line, and take whichever connection is free first, new or used. A small read holds one for a fraction of a millisecond, so a few serve thousands.
Those waiting for a paused node hold no socket. Pools without tokens or TLS have no handshake, and are not affected.

| With TLS, one client thread, one run each | Before | Symptoms treated | Handshakes shared |
| --- | --- | --- | --- |
| 100 reads at once | 0.25 s | 0.43 s | 0.06 s |
| 2,000 reads at once | | 5.0 s | 0.13 s |
| 600 puts at once, with a timeout of 5 s | 389 to 450 timed out | 68 timed out | All within 1.6 s |
| 2,000 reads with one holder paused, timeout 2 s | | 976 to 1,281 timed out | None |

Puts gain less, since each holds its connections until it is committed.

Carrying several transfers on one connection would also have avoided the problem. We did not build it: a small read would wait behind a large one, and giving up a transfer would no longer be just closing a socket.

## What went wrong on the way

The line made our new story fail on one seed in eight. Reads in line behind slow handshakes called the node mute, went to the paused one, and waited 500 ms there because the budget was spent. Shortening that wait for any node that seems dead
broke the limit on a flood's requests, since there *both* seem dead. It is now short only if another source does not seem so, and a finished handshake counts as a sign of life. The story then passed 199 seeds.

A reviewer found that transfers in line were not credited with their thread's own delays, and that an upload's patience began again when it left the line. Both are mended. It also noted, and we left, that four handshakes stuck across a cut
hold up that thread's reads of the node until their owners give up.
