/** The certificate authorities of the operating system, which Node.js ignores by default. */

import { existsSync, readFileSync } from "node:fs";
import tls from "node:tls";

/** Those of Debian and Alpine, Red Hat, SUSE, and macOS and the BSDs. */
const BUNDLE_PATHS = [
  "/etc/ssl/certs/ca-certificates.crt",
  "/etc/pki/tls/certs/ca-bundle.crt",
  "/etc/ssl/ca-bundle.pem",
  "/etc/ssl/cert.pem",
];

let systemContext: tls.SecureContext | undefined;

/** Returns `undefined` if the system has no certificates, which leaves the defaults of Node.js. */
function listAuthorities(): string[] | undefined {
  // Node.js has it from version 22.15.
  const { getCACertificates } = tls as { getCACertificates?: (type: string) => string[] };
  if (getCACertificates) return [...getCACertificates("default"), ...getCACertificates("system")];
  const isFile = (path: string | undefined): path is string => path !== undefined && existsSync(path);
  const bundlePath = [process.env.SSL_CERT_FILE, ...BUNDLE_PATHS].find(isFile);
  if (!bundlePath) return undefined;
  return [bundlePath, process.env.NODE_EXTRA_CA_CERTS]
    .filter(isFile)
    .map((path) => readFileSync(path, "utf8"));
}

export function getSystemContext(): tls.SecureContext {
  systemContext ??= tls.createSecureContext({ ca: listAuthorities() });
  return systemContext;
}
