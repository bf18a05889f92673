# Rising rates, for the capacity of a cluster from one run. Set the rate to the expected capacity.
extends: distributed
rate: 1000

distributed:
  phases:
    - {name: warm-up, load: 0.3, duration: 15s}
    - {name: step-1, load: 0.5, duration: 15s}
    - {name: step-2, load: 0.6, duration: 15s}
    - {name: step-3, load: 0.72, duration: 15s}
    - {name: step-4, load: 0.85, duration: 15s}
    - {name: step-5, load: 1, duration: 15s}
    - {name: step-6, load: 1.2, duration: 15s}
    - {name: step-7, load: 1.4, duration: 15s}
    - {name: step-8, load: 1.7, duration: 15s}
  events: []
