# A client stayed ready for 20 s while every gateway was silent

- **Found by** the model-run test of the SDK. With all gateways paused, a sidecar's `/readyz` stayed 200 for 15 to 20 s, through more than 50 failed calls.
- **Cause:** readiness came only from the long poll of the gateway list, which waits 10 to 15 s.
- **Fix:** once every connection for data has left a ping unanswered, the client ends the poll and records the failure. The same case then took 2.7 s, in one run.
- **Rejected:** reading the connections' state in `CheckReady`. An unready process gets no calls, so nothing would refresh that state. Discovery keeps dialing.
- **Test:** `TestReadinessFollowsSilentGateways`.
- **Cost:** a client whose whole subset is paused is unready until it finds another gateway. A client without calls still needs the poll's wait.
