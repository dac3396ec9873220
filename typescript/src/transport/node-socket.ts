import WebSocket from "ws";
import { MAX_MESSAGE_BYTES } from "./message-size.js";
import type { Socket, SocketOptions } from "./socket.js";
import { getSystemContext } from "./system-authorities.js";

export function openSocket(url: URL, { authorization, ca }: SocketOptions): Socket {
  const headers = authorization ? { authorization } : undefined;
  const trust = url.protocol === "wss:" && !ca ? { secureContext: getSystemContext() } : { ca };
  return new WebSocket(url, { ...trust, headers, maxPayload: MAX_MESSAGE_BYTES, perMessageDeflate: false });
}
