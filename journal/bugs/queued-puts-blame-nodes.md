# Puts that waited for their own client blamed healthy nodes

**How it showed.** In a review of `d553a18`, half of 16 large puts on slow links ended as *unavailable*, with no fault and long before their deadlines.

**The cause.** An upload that waited for its client's window sent nothing, not even its header, and took the lack of an answer for the node's silence.

**The fix.** The header goes at once, and silence counts only while a chunk is on its way. All 16 now succeed.

**The test.** The story `PutsThatWaitForTheirOwnClientsCreditBlameNoNode` failed on all eight seeds before.

**The cost.** Not measured.
