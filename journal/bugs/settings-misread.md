# Settings passed `--dry-run` and were misread

- **Found by** the model-run test of the operator's tools. In `seeds: A, B, C` only A was ever reached, and `KVGATE_HTTP_LISTEN=""` left the port open. `--if-version 010` meant 8.
  A configuration's `weight: 0_10` meant 8, and `1.5` behind a merge key meant 1.
- **Cause:** the flag library keeps white space in lists and reads octal. Empty variables were skipped. The check of YAML integers followed no alias or merge key.
- **Fix:** every list flag trims its elements, and a leading zero leaves an integer flag decimal. A host with white space is an error. An empty variable turns off the three
  flags for which `""` means none. The YAML check follows aliases and merge keys.
- **Unchanged:** `50.000` in YAML is 50, which is the value of that number.
- **Test:** `TestSettingsAreReadAsWritten`, `TestIntegersAreNeverMisread`.
- **Cost:** a deployment that passes one of those three variables empty must unset it to keep the default.
