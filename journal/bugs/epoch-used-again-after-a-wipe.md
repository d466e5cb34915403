# A wipe brought an epoch back, and a remove was undone

**Who found it.** CI, with the simulator's seed 312. It refused `1e617b82` for that. The lead, a model, had [seen the seed fail before](../planted-bugs.md#seed-312), and had wrongly put it down to the simulator, whose ordinary seeds have no date. That it then passed after other changes meant nothing.

**How it showed.** The ledger was wiped, and both meta servers restarted before the log was repaired. The holder was cut off, and the other node had lost its memory. A remove succeeded. The holder came back and held its objects, as it should. Once an operator forgot the witnesses, it served the removed object, though the log had its tombstone.

**The cause.** Nobody that the log was repaired from knew the old epochs, so it used epoch 1 again, and the tombstone's stamp was below the put's. Only the date kept real pools from this, and the promises assume nothing of the date. Both servers had known the epochs when they saw the wipe, but only in their memory.

**The fix.** A server that sees the ledger go back writes the latest epoch that it knows into the pool's map, as `lost_epoch`, in the write by which it joins. Every later tenure begins above it. It costs no further write. With a right date nothing changes, since the date is as high.

Three other ways were weighed, and not built:

- Dates for the ordinary seeds. That changes the test, and hides the bug.
- Let a tombstone end every version of an unordered history. If that history is the later one, this destroys acknowledged puts.
- Begin a blind repair at a huge epoch. A second wipe would use it again, and a later restore would fall below it.

The change gave seed 312 another run, so its passing shows nothing. The story is the evidence.

**The test.** `ARemoveAfterAWipeHoldsThoughOnlyServersThatHaveRestartedKnewTheLostEpochs`, with no date. `ARemoveAfterAWipeHoldsThoughNobodyKnewTheLostEpochs` had that case with a date. It now restarts the servers just before the wipe too, so that it still needs the date. Both bugs are planted.

## Still open

If no running server knew the epochs either, and the date is behind them, the put still looks later than the remove. It takes `rangewell forget witnesses`, which accepts that risk. The pool cannot tell this from a put that did come later, in a history that began blind.
Story: `ButWithAWrongDateAnOperatorWhoForgetsTheWitnessesStillUndoesIt`. The ordinary seeds could meet this case too.

The second reader of changed tests, a model, found that this is wider: a server that knows the epochs helps only if it joins before the log is repaired. A tenure that has begun keeps its low epoch, even for removes made after that server is back.
Story: `ItIsAlsoUndoneIfTheOnlyServerThatKnewTheLostEpochsWasPausedThroughTheRepair`. Ending each tenure whose epoch is not above `lost_epoch` might save those later removes. That was not tried.
