# `kv.Pages` saved and loaded the wrong pages for ids of 32 bits

**How it showed.** A tester gave it an int32 block table and a layer of 5 GiB. A save stored another request's pages, and a load overwrote
another's. Both reported success.

**Cause.** An offset was worked out in the id's own type, and wrapped at 4 GiB.

**Fix.** Page ids, a layout's numbers, and the tokens given to `match` and `load` become Python's integers first.

**Test.** `test_page_ids_of_32_bits_reach_past_4_gib`.

**Cost.** One conversion for each page. Not measured.
