// Starts the product and a browser for the tests. RAFTGRAPH and CHROMIUM override their commands.

import { execFileSync, spawn } from "node:child_process";
import { EventEmitter, once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { connect, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { chromium } from "playwright-core";

const RAFTGRAPH = process.env.RAFTGRAPH ?? join(import.meta.dirname, "../../bin/raftgraph");
const BASE_PORT = Number(process.env.BASE_PORT ?? 19800);

export function launchBrowser() {
  const command = process.env.CHROMIUM ?? "chromium";
  const executablePath = execFileSync("which", [command], { encoding: "utf8" }).trim();
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
}

/** Runs the demo until it stays up, and returns what it has printed for the console. */
export async function startDemo() {
  const demo = spawn(RAFTGRAPH, ["demo", "--duration=2s", "--stay-up"], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const exit = once(demo, "exit");
  let output = "";
  for await (const line of createInterface({ input: demo.stdout })) {
    output += `${line}\n`;
    if (line.includes("MATCH")) {
      const stop = () => demo.kill() && exit;
      return { url: output.match(/Console: (\S+)/)[1], ringQuery: line.trim(), stop };
    }
  }
  throw new Error(`the demo has ended:\n${output}`);
}

/** Starts one node with one shard, TLS and tokens. */
export function startSecureNode() {
  const directory = mkdtempSync(join(tmpdir(), "console-"));
  const env = { ...process.env, RAFTGRAPH_ADDRESS: `127.0.0.1:${BASE_PORT}` };
  const runCommand = (...args) =>
    execFileSync(RAFTGRAPH, args, { env, cwd: directory, encoding: "utf8" });
  const section = runCommand("admin", "certificates", "--dir=secrets", "--host=127.0.0.1");
  const rootToken = readFileSync(join(directory, "secrets/root.token"), "utf8").trim();
  env.RAFTGRAPH_TOKEN = rootToken;
  env.RAFTGRAPH_CA_CERTIFICATE = join(directory, "secrets/ca.pem");
  const startNode = (...args) => runCommand("cluster", "start", "--dir=cluster", ...args);
  const stopNode = () => runCommand("cluster", "stop", "--dir=cluster");
  startNode(
    "--nodes=1",
    "--shards=1",
    `--base-port=${BASE_PORT}`,
    `--set=security.ca_certificate=${directory}/secrets/ca.pem`,
    `--set=security.certificate=${directory}/secrets/127.0.0.1.pem`,
    `--set=security.private_key=${directory}/secrets/127.0.0.1.key`,
    `--set=security.root_token_hash=${section.match(/[0-9a-f]{64}/)[0]}`,
  );
  const destroy = () => {
    stopNode();
    rmSync(directory, { recursive: true });
  };
  const url = `https://127.0.0.1:${BASE_PORT + 1}/`;
  return { url, rootToken, runCommand, startNode, stopNode, destroy };
}

/** Relays TCP to the host of `url`. After `dropNextResponse`, it closes a connection instead of one response. */
export async function startRelay(url) {
  const { hostname, port } = new URL(url);
  const sockets = new Set();
  const closures = new EventEmitter();
  let dropsResponse = false;
  const server = createServer((client) => {
    const upstream = connect(port, hostname);
    for (const socket of [client, upstream]) {
      sockets.add(socket);
      socket
        .on("error", () => {})
        .on("close", () => [client, upstream].map((end) => end.destroy()));
    }
    upstream.on("close", () => closures.emit("close"));
    client.pipe(upstream, { end: false });
    upstream.on("data", (data) => {
      if (dropsResponse) {
        dropsResponse = false;
        client.destroy();
      } else {
        client.write(data);
      }
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return {
    url: `http://127.0.0.1:${server.address().port}/`,
    dropNextResponse: () => (dropsResponse = true),
    waitForClose: () => once(closures, "close"),
    stop: () => {
      server.close();
      sockets.forEach((socket) => socket.destroy());
    },
  };
}
