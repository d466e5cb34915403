# For the engines' own /metrics, vLLM's and SGLang's. docs/prompts.md says what to do about each.
groups:
  - name: rangewell-engines
    rules:
      - alert: RangewellEngineOffPool
        expr: max by (job, instance) ({__name__=~"(vllm|sglang):rangewell_in_use"}) == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "An engine serves without the pool. Its log says why."}

      - alert: RangewellEngineMissesForFaults
        expr: >
          sum by (job) (rate({__name__=~"(vllm|sglang):rangewell_missed_tokens_total", reason=~"timeout|denied|node_lost|error"}[5m]))
          > 0.05 * sum by (job) (rate({__name__=~"(vllm|sglang):rangewell_matched_tokens_total"}[5m]))
        for: 10m
        labels: {severity: page}
        annotations: {summary: "Engines compute prompts because the pool is slow, refuses them or has lost nodes."}

      - alert: RangewellEngineSavesFailing
        expr: >
          sum by (job) (rate({__name__=~"(vllm|sglang):rangewell_failed_saves_total"}[5m]))
          > 0.1 * sum by (job) (rate({__name__=~"(vllm|sglang):rangewell_save_seconds_count"}[5m]))
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Over a tenth of the engines' saves fail."}

      - alert: RangewellEnginePinsFailing
        expr: sum by (job) (rate(vllm:rangewell_failed_pins_total[5m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Requests ask for their state to be retained, and it is not."}
