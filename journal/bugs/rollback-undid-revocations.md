# `helm rollback` undid a revocation

**Found by** a tester of the operator's tools, a model, with Helm 3.19 and a real API server. After a rollback a revoked token read again. After a change of secret, every valid token was denied too.

**Cause.** `keys.yaml` copied the live secret into each revision's manifest. A rollback renders nothing, and applies a stored manifest. It restored the old certificate in the same way.

**Fix.** Both Secrets are `pre-install,pre-upgrade` hooks, which no manifest holds and no rollback runs. They carry `resource-policy: keep`, or the first upgrade would delete them for having left the manifest,
and Helm's marks of ownership, so that an upgrade to the old chart takes them back. The authority is written only once.

Two other ways were weighed, and not built. A Secret of its own for the secret would make edits of the old one silently useless, and change every pod.
Leaving just that field out of the manifest fails, since Helm does not install over an object that its own hook has made.

**Tests.** `test_a_rollback_undoes_no_revocation`, which begins with a release that has the Secrets in its manifest. The tester's script shows no harm, with and without `--rotate`.
With Helm 3.19 and 4.2, a release of the real earlier chart kept its keys through upgrades, a rollback, an upgrade back, and an uninstall and install.

**Cost.** Helm deletes a hook before it creates it. If it dies in between, the next upgrade refuses to make new keys, and points to `helm get hooks`. An uninstall leaves the keys.
A revision of the earlier chart still holds its secret: Helm 3 refuses to roll back to it, and Helm 4 does so and undoes later revocations. A chart cannot change stored revisions.
