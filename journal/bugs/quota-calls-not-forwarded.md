# Quota calls and touches did not get round an unreachable meta server

**Found by** a tester of the core, a model. With one link cut, 6 of 16 namespaces' quotas could be neither read nor set. The touches were found by reading.

**Cause.** The client's list of calls to forward lacked both, and the server's lacked touches.

**Fix.** Both lists have them. An older server drops a touch that it is asked to forward, which is as it was.

**Tests.** The stories `AClientThatCannotReachOneServerStillSetsQuotas` and `AClientThatCannotReachAnOwnerStillTouchesItsObjects`.
