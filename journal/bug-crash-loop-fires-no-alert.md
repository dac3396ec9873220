# A crash loop fired no alert

**Found by:** A model tester, as a lead. It was reproduced with `promtool test rules`, not with a real node.

**Symptom:** A node that answered every second scrape as not ready, and crashed in between, fired neither `NodeDown` nor `NodeNotReady`.

**Cause:** Both rules need 30 s without an interruption. Each successful scrape reset the timer of the first, and each failed one that of the second.

**Fix:** `NodeDown` also fires if `jonquil_start_time_seconds` has changed three times in 10 minutes. That also covers a node that is ready at each scrape.

**Cost:** Three manual restarts in 10 minutes fire it too, and it outlasts a loop by up to 10 minutes.

**Test:** "one node is in a crash loop, and another restarts twice" in `deploy/alerts.test.yml`.
