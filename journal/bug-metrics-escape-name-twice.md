# `/metrics` escaped a validator's name twice

**Found by:** A model tester who tried the public bug reports of other projects.

**Symptom:** A validator named `Acme "EU"` was `Acme \"EU\"` in Prometheus and in its alerts.

**Cause:** The node escaped label values because an earlier `prometheus-client` did not. Version 0.26 does. The test called only the node's own function.

**Fix:** That function is deleted.

**Test:** `name_is_escaped_exactly_once` encodes a name through the library, so it also fails if the library stops escaping.

**Cost:** The series of a validator with `"` or `\` in its name get a new `name` label.
