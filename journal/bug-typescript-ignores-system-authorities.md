# The TypeScript package ignored the system's certificate authorities

**Found by:** A model tester of public bug reports.

**Symptom:** A certificate of an authority in `/etc/ssl/certs` was rejected, although the manual named the system's authorities as the default, and the command line accepted it.

**Cause:** Without `ca`, Node.js trusts only its bundled list.

**Fix:** `system-authorities.ts` reads the system's store once: with `tls.getCACertificates` where Node.js has it, and otherwise from `SSL_CERT_FILE` or the usual bundle files. `NODE_EXTRA_CA_CERTS` still counts.

**Test:** "Node.js trusts the authorities of the system by default" in `typescript/test/nodes/package.test.js`. It ran only on Node.js 20, so the branch for later versions is untested.

**Rejected:** Adding `tls.rootCertificates` on Node.js 20 would widen the trust of a process that runs with `--use-openssl-ca`.
