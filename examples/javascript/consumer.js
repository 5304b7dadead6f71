// Prints the changes of one shard, using only the .proto files and @grpc/grpc-js.
// It saves its token after each batch, and moves to the next address after a failure.
import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import grpc from "@grpc/grpc-js";
import protoLoader from "@grpc/proto-loader";

const SILENCE_TIMEOUT_MS = 3000;
const MAX_RETRY_DELAY_MS = 1000;
const RETRYABLE_CODES = [grpc.status.UNAVAILABLE, grpc.status.RESOURCE_EXHAUSTED];

const [protoDirectory, addressList, shard, tokenFile, flag] = process.argv.slice(2);
if (!tokenFile) {
  console.error("usage: consumer.js PROTO_DIRECTORY ADDRESS[,...] SHARD TOKEN_FILE [--no-follow]");
  process.exit(2);
}

const { ChangeStreams } = grpc.loadPackageDefinition(
  // Integers are read as strings, because a JavaScript number cannot hold 64 bits.
  protoLoader.loadSync("raftgraph/v1/stream.proto", {
    includeDirs: [protoDirectory],
    keepCase: true,
    longs: String,
    enums: String,
    defaults: true,
  }),
).raftgraph.v1;

function loadStart() {
  return existsSync(tokenFile) ? { token: readFileSync(tokenFile, "utf8") } : { from: "EARLIEST" };
}

function saveToken(token) {
  writeFileSync(`${tokenFile}.new`, token, { flush: true });
  renameSync(`${tokenFile}.new`, tokenFile);
}

async function readStream(address) {
  const client = new ChangeStreams(address, grpc.credentials.createInsecure(), {
    "grpc.keepalive_time_ms": SILENCE_TIMEOUT_MS,
    "grpc.keepalive_timeout_ms": SILENCE_TIMEOUT_MS,
  });
  try {
    const request = { shard: Number(shard), follow: flag !== "--no-follow", ...loadStart() };
    for await (const batch of client.Subscribe(request)) {
      batch.changes.forEach((change) => console.log(JSON.stringify(change)));
      if (batch.type !== "ERROR") {
        saveToken(batch.token);
      }
    }
  } finally {
    client.close();
  }
}

const addresses = addressList.split(",");
for (let attempt = 0; ; attempt++) {
  try {
    await readStream(addresses[attempt % addresses.length]);
    break;
  } catch (error) {
    console.error(error.message);
    if (!RETRYABLE_CODES.includes(error.code)) {
      process.exitCode = 1;
      break;
    }
    await setTimeout(Math.random() * MAX_RETRY_DELAY_MS);
  }
}
