# Sixteen large readers made every read of a drive fail

**Found** by a full-size `rangewell-bench disk` at `cf6c2b8`, which a developer, a model, ran. All 100,575 reads of its first 10 s failed at once, and the next two turns read at 2.6 to 2.9 GB/s. A second run showed that such reads were *busy*.

**Cause.** A node refused every request while 128 MiB waited for the drive. A large read has up to six requests under way, and each read 2 MiB ahead, so 16 readers could ask for 192 MiB.
One refused request fails its read, but the drive still does what the other five asked for. The readers began again at once, and took each bit of room for a request or two. So the drive stayed full of work for reads that had failed.

It takes a moment in which the drive, and not the processors, is the limit. We did not find out why only the first turn had one. It comes just after 16 GiB have been written.

**Fix.** Nothing is read ahead once 32 MiB wait. New reads are refused from 96 MiB, and further requests of admitted ones only from 128 MiB, so the bound on memory is the same.

## Trials

These are from `rangewell-bench disk --scale 0.04 --seconds 3 --rounds 1 --readers N`, on tmpfs and four cores of a busy machine. That alone did not show the bug.
So the drive's thread was made to sleep after each read of up to 512 KiB. Each cell is one run, and gives MB/s, and then the reads that failed. A failed read is followed by another at once.

| | 16 readers, 0.4 ms | 16 readers, 1 ms | 64 readers, 0.4 ms |
| --- | --- | --- | --- |
| Before | 0; 7,888 | 0; 10,826 | 0; 8,730 |
| Only less reading ahead | 814; 0 | 376; 0 | 31; 4,601 |
| Only new reads refused first | 660; 5,023 | 91; 8,252 | 658; 3,851 |
| **Both** | 871; 0 | 418; 0 | 519; 1,669 |
| Both, with new reads refused from 64 MiB | 831; 0 | 413; 0 | 656; 2,998 |

The last would halve the burst of small reads that a drive takes. Without the sleep, 16 readers got 990, 1,196 and 933 MB/s before, and in turns with those 1,238, 1,102 and 1,034 after.

**Test.** `ABusyDriveStopsReadingAheadAndThenRefusesNewReadsBeforeThoseThatHaveBegun` checks the order of the three limits. No test drives them through a client.

## Abandoned reads

A client treats a drive's answer as a filling relay's, and asks again after about 215 ms of silence. The drive still read what was abandoned. Below about 500 MB/s, a queue of 96 MiB takes that long.
With a sleep of 1 ms, a read took 72 requests in place of 38. With 3 ms, which allows about 170 MB/s, 16 readers got 73 MB/s, and 1,155 of their 1,169 reads failed.

**The fix.** A drive is given at most 16 MiB of reads. The rest wait in the node, where one that is abandoned is taken out. The client's wait doubles each time, up to a quarter of the time that is left, since asking again loses its place.

**The tests.** `ReadsThatWereAbandonedDoNotKeepADriveBusy` and `AChunkWaitsLongerForABusyDriveEachTime`. The trials above were not repeated, and the limit's cost on a fast drive was not measured.
