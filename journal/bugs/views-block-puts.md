# Views of tiny objects emptied a node and kept all puts out

**How it showed.** A review of `d553a18` held 160 views of one-byte objects with large attributes, which went on after the token was revoked.

**The cause.** A view pins its object's attributes too, and was charged only for its pages.

**The fix.** It is charged for its attributes and checksums, against two thirds of the allowance for those. One token gets a third.

**The test.** `test_views_of_tiny_objects_cannot_use_up_the_memory_for_attributes`, which failed before.

**The cost.** Such views are refused as busy sooner.
