import type { Socket, SocketOptions } from "./socket.js";

/** A browser cannot set the headers of a WebSocket, so `authorization` goes into the query. */
export function openSocket(url: URL, { authorization, ca }: SocketOptions): Socket {
  if (ca) throw new TypeError("browsers do not support the option ca");
  return new WebSocket(authorization ? `${url}&authorization=${encodeURIComponent(authorization)}` : url);
}
