# What each mechanism gains by itself, in the situations that it exists for, in virtual time.
kind: model
model:
  experiments:
    - situations: [slowed]
      variants: [default, no-reports, no-reported-calls, no-queue-delay, no-excess, no-probes, no-frame-rate, two-and-latest, five-choices, full-scan]
    - situations: [lone-burst]
      variants: [default, no-reported-calls, no-queue-delay, no-excess, no-local-calls, no-growth, no-frame-rate, full-scan]
    - situations: [paused]
      variants: [default, no-frame-age, no-probes, no-hedges]
    - situations: [refusing]
      variants: [default, no-penalty, no-unavailability, no-refusal-signals, no-retries]
    - situations: [scale-out]
      variants: [default, no-rotation, no-excess]
    - situations: [burst]
      variants: [default, no-shedding, no-local-refusal, no-action-hash, no-in-progress, per-frame-refusal, no-retry-budget, lifo, lifo-no-caps, lifo-control]
