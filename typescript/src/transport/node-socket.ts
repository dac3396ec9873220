import WebSocket from "ws";
import { MAX_MESSAGE_BYTES } from "./message-size.js";
import type { Socket, SocketOptions } from "./socket.js";

export function openSocket(url: URL, { authorization, ca }: SocketOptions): Socket {
  const headers = authorization ? { authorization } : undefined;
  return new WebSocket(url, { ca, headers, maxPayload: MAX_MESSAGE_BYTES, perMessageDeflate: false });
}
