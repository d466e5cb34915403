# The chart ignores `meta.replicas`

**Who found it.** A tester of the operator's tools, a model.

**How it showed.** `--set meta.replicas=5` gave three meta servers, though nodes and clients were given five names. With 1 or 2, three pods are still asked for.

**The cause.** `deploy/helm/templates/meta.yaml` has `replicas: 3`.

**The fix.** It uses the value there.

**The test.** `test_the_chart_runs_as_many_meta_servers_as_it_is_told` was an expected failure before the fix.
