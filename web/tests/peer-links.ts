// Relays the connections between nodes, so that a test can cut a node off while its API answers.

import { once } from "node:events";
import { type AddressInfo, type Socket, connect, createServer } from "node:net";

import type { Committee } from "./committee";

export class PeerLinks {
  /** The open connections, each with the indices of its two nodes. */
  readonly #sockets = new Map<Socket, number[]>();
  #cutOffIndex = -1;

  /** Restarts the nodes of `committee`, which then dial each other through relays. */
  async attach(committee: Committee): Promise<void> {
    const { nodes } = committee;
    await committee.stopNodes(nodes, "SIGTERM");
    for (const [source, { settings }] of nodes.entries())
      for (const [target, peer] of nodes.entries())
        if (source !== target) {
          const port = Number(peer.settings.peer_listen?.split(":")[1]);
          settings[`peer_addresses.${target + 1}`] = await this.#startRelay([source, target], port);
        }
    await Promise.all(nodes.map((node) => committee.startNode(node)));
  }

  /** Cuts off only the node with `index`, or without it none. */
  cutOffNode(index = -1): void {
    this.#cutOffIndex = index;
    for (const [socket, indices] of this.#sockets) if (indices.includes(index)) socket.destroy();
  }

  async #startRelay(indices: number[], port: number): Promise<string> {
    const server = createServer({ noDelay: true }, (inbound) => {
      if (indices.includes(this.#cutOffIndex)) return void inbound.destroy();
      const outbound = connect({ port, host: "127.0.0.1", noDelay: true });
      this.#forwardBytes(inbound, outbound, indices);
      this.#forwardBytes(outbound, inbound, indices);
    });
    await once(server.listen(0, "127.0.0.1").unref(), "listening");
    return `127.0.0.1:${(server.address() as AddressInfo).port}`;
  }

  #forwardBytes(source: Socket, target: Socket, indices: number[]): void {
    this.#sockets.set(source, indices);
    source.on("error", () => undefined).pipe(target);
    source.on("close", () => (this.#sockets.delete(source), target.destroy()));
  }
}
