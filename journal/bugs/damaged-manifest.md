# A replica whose checksums were damaged was never dropped

**Found by** a review of `d553a18`, which flipped a bit in a node's copy of a manifest. A last copy could then be neither read nor put again, and one of two went on counting.

**Cause.** Whoever asked for the manifest passed over one that failed its digest, and never told the node.

**Fix.** A node keeps a CRC32C of each manifest, checks it whenever it is asked for that manifest, and drops the replica as damaged if it fails. The digest would do too,
but any reader could then make a node run SHA-256 over megabytes. As with an object's bytes, nothing looks for damage that nobody meets.

**Test.** The story `AReplicaWhoseChecksumsAreDamagedIsDroppedAndMadeAgain` failed on 8 of 8 seeds before.

**Cost.** One CRC32C of the manifest for each replica that is sealed, and for each request for it. Not measured.
