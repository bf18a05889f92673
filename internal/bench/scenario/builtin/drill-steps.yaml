# Rising rates for the fleet of drill, up to 2.4 times its rate.
extends: drill

distributed:
  phases:
    - {name: warm-up, load: 0.25, duration: 15s}
    - {name: step-1, load: 0.25, duration: 10s}
    - {name: step-2, load: 0.5, duration: 10s}
    - {name: step-3, load: 0.75, duration: 10s}
    - {name: step-4, load: 1, duration: 15s}
    - {name: step-5, load: 1.2, duration: 15s}
    - {name: step-6, load: 1.45, duration: 15s}
    - {name: step-7, load: 1.7, duration: 15s}
    - {name: step-8, load: 2, duration: 15s}
    - {name: step-9, load: 2.4, duration: 15s}
  events: []
