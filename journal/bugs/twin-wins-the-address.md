# A twin won a node's address whenever that node stalled or restarted

**How it showed.** A tester left [a twin](twin-node.md) running. When the real node stalled as it was drained, the twin obeyed, `drain` succeeded, and stopping the node lost 31 of 90 objects.
After a restart the real node was the younger one and was given nothing, and two crashes then lost 90 of 90. The audit found the second too.

**The cause.** The address went to whichever was up and had run longest, which says nothing about who is reached there.

**The fix.** It goes to the one that last answered at it, even while that one is down. A server passes a drain on only to a node that has answered, since one that has just started may know only the twin.

**The tests.** `ATwinTakesNoDrainThatIsMeantForAStalledNode` and `ANodeThatRestartsKeepsItsAddressFromAnOlderTwin` failed on all eight seeds before. Both of the tester's scripts now show no harm.

**The cost.** A node that no meta server can reach cannot be drained. One that replaces another at its address is used one round trip later.
