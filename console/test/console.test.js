/* global graph */
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, before, describe, test } from "node:test";
import { launchBrowser, startDemo, startRelay, startSecureNode } from "./fixtures.js";

const MARKUP = '<img src=x onerror="document.title=1"><b>bold</b>';

let browser;
before(async () => (browser = await launchBrowser()));
after(() => browser.close());

async function openPage(context, url, token) {
  // The test's own authority has signed the node's certificate.
  const page = await browser.newPage({
    ignoreHTTPSErrors: true,
    viewport: { width: 1100, height: 640 },
  });
  page.setDefaultTimeout(60_000);
  const errors = [];
  page.on("pageerror", (error) => errors.push(error));
  context.after(async () => {
    await page.close();
    assert.deepEqual(errors, []);
  });
  await page.goto(url);
  if (token) {
    await page.fill("#token", token);
  }
  return page;
}

function waitForText(page, selector, text) {
  return page.locator(selector).filter({ hasText: text }).waitFor();
}

async function runQuery(page, statement, expectedStatus) {
  await page.fill("#statement", statement);
  await page.click("#run");
  await waitForText(page, "#query-status", expectedStatus);
}

function listCaptions(page, selector) {
  return page.evaluate(
    (kind) =>
      graph._cyreg.cy
        .$(kind)
        .map((element) => element.data("caption"))
        .sort(),
    selector,
  );
}

async function clickVertex(page, caption) {
  const position = await page.evaluate(
    (text) =>
      graph._cyreg.cy
        .nodes()
        .filter((node) => node.data("caption") === text)
        .renderedPosition(),
    caption,
  );
  await page.click("#graph", { position });
}

describe("on the demo's cluster, which has no tokens", () => {
  let demo;
  before(async () => (demo = await startDemo()));
  after(() => demo.stop());

  test("the printed query draws the ring, and a click adds a vertex's edges", async (context) => {
    const page = await openPage(context, demo.url);

    await runQuery(page, demo.ringQuery, "1 row");
    assert.deepEqual(await listCaptions(page, "node"), ["mule-1", "mule-2", "mule-3"]);
    assert.equal((await listCaptions(page, "edge")).length, 3);

    for (const key of ["mule-1", "mule-2"]) {
      await clickVertex(page, key);
      await waitForText(page, "#query-status", `Added all 5 edges of account:${key}`);
    }
    assert.equal((await listCaptions(page, "node")).length, 9);
    assert.equal((await listCaptions(page, "edge")).length, 9);
    if (process.env.SCREENSHOT) {
      await page.screenshot({ path: process.env.SCREENSHOT });
    }
  });

  test("the cluster page lists nodes and shards", async (context) => {
    const page = await openPage(context, `${demo.url}#cluster`);

    await waitForText(page, "#shards", "leader");

    assert.equal(await page.locator("#nodes tbody tr").filter({ hasText: "up" }).count(), 3);
    assert.equal(await page.locator("#shards tbody tr").count(), 12);
  });

  test("a statement that the browser sends again writes once", async (context) => {
    const relay = await startRelay(demo.url);
    context.after(relay.stop);
    const page = await openPage(context, relay.url);
    await page.check("#allow-writes");
    await runQuery(page, "CREATE (:wallet {key: 'w', balance: 0})", "vertices created: 1");

    relay.dropNextResponse();
    await runQuery(
      page,
      "MATCH (w:wallet {key: 'w'}) SET w.balance = w.balance + 500",
      /earlier attempt|may have been applied|properties set/,
    );

    await runQuery(page, "MATCH (w:wallet {key: 'w'}) RETURN w.balance", "1 row");
    assert.equal(await page.textContent("#table-view td"), "500");
  });

  test("a double click on Run writes once", async (context) => {
    const page = await openPage(context, demo.url);
    await page.check("#allow-writes");
    await runQuery(page, "CREATE (:clicked)", "vertices created: 1");

    await page.mouse.down({ clickCount: 2 });
    await page.mouse.up({ clickCount: 2 });

    await runQuery(page, "MATCH (v:clicked) RETURN count(v)", "1 row");
    assert.equal(await page.textContent("#table-view td"), "1");
  });

  test("Cancel ends a statement between its batches", async (context) => {
    const queryRows = async (statement) => {
      const body = JSON.stringify({ statement });
      return (await (await fetch(`${demo.url}v1/cypher`, { method: "POST", body })).json()).rows;
    };
    const readCount = async () =>
      (await queryRows("MATCH (c:counter {key: 'c'}) RETURN c.n"))[0][0];
    await queryRows("CREATE (:counter {key: 'c', n: 0})");
    const relay = await startRelay(demo.url);
    context.after(relay.stop);
    const page = await openPage(context, relay.url);
    await page.check("#allow-writes");
    await runQuery(
      page,
      "MATCH (c:counter {key: 'c'}) UNWIND range(1, 100000) AS i CALL (c) { SET c.n = c.n + 1 } IN TRANSACTIONS OF 1 ROW",
      "Running",
    );
    while ((await readCount()) === 0);

    await Promise.all([relay.waitForClose(), page.click("#cancel")]);
    const cancelledCount = await readCount();

    const listReads = async () =>
      (await fetch(`${demo.url}v1/list_reads`, { method: "POST", body: "{}" })).text();
    while ((await listReads()).includes("UNWIND"));
    // Another event loop may serve the read before the node sees the close.
    assert.ok((await readCount()) - cancelledCount <= 20);
  });

  test("a page of another origin can neither write nor frame the console", async (context) => {
    const server = createServer((_, response) => response.end("<!doctype html>"));
    await once(server.listen(0, "127.0.0.1"), "listening");
    context.after(() => server.close());
    const page = await openPage(context, `http://127.0.0.1:${server.address().port}/`);

    await page.evaluate(async (url) => {
      const body = JSON.stringify({ statement: "CREATE (:intruder {key: 'a'})" });
      await fetch(`${url}v1/cypher`, { method: "POST", mode: "no-cors", body });
      const frame = Object.assign(document.createElement("iframe"), { src: url });
      await new Promise((resolve) => (document.body.appendChild(frame).onload = resolve));
    }, demo.url);

    assert.notEqual(page.frames()[1].url(), demo.url);
    await page.goto(demo.url);
    await runQuery(page, "MATCH (v:intruder {key: 'a'}) RETURN v", "0 rows");
  });
});

describe("with TLS and tokens", () => {
  let node;
  before(() => (node = startSecureNode()));
  after(() => node.destroy());

  async function openWriter(context) {
    const page = await openPage(context, node.url, node.rootToken);
    await page.check("#allow-writes");
    return page;
  }

  test("each request has the roles of the entered token", async (context) => {
    const output = node.runCommand(
      "admin",
      "token",
      "create",
      "analyst",
      "--roles=read",
      "--format=json",
    );
    const page = await openPage(context, node.url);
    await runQuery(page, "RETURN 1", "UNAUTHENTICATED");

    await page.fill("#token", JSON.parse(output).token);
    await runQuery(page, "RETURN 1", "1 row");
    await page.check("#allow-writes");
    await runQuery(page, "CREATE (:account {key: 'denied'})", "PERMISSION_DENIED");

    await page.click("text=Cluster");
    await waitForText(page, "#nodes", "up");
    await waitForText(page, "#reads", "PERMISSION_DENIED");
    assert.deepEqual(await page.context().storageState(), { cookies: [], origins: [] });
  });

  test("a statement writes only while writes are allowed", async (context) => {
    const page = await openPage(context, node.url, node.rootToken);
    await runQuery(page, "CREATE (:card {key: 'c1'})", /^[A-Z_]+: /);
    await runQuery(page, "MATCH (c:card {key: 'c1'}) RETURN c", "0 rows");

    await page.check("#allow-writes");

    await runQuery(page, "CREATE (:card {key: 'c1'})", "vertices created: 1");
  });

  test("stored text and 64-bit integers are shown unchanged", async (context) => {
    const page = await openWriter(context);
    const properties = `{key: '${MARKUP}', \`${MARKUP}\`: 9007199254740993, rate: 2.0, \`$type\`: 'Node'}`;

    await runQuery(
      page,
      `CREATE (v:shop ${properties}) RETURN v AS \`${MARKUP}\`, properties(v)`,
      "1 row",
    );
    const captions = await listCaptions(page, "node");
    assert.equal(captions.length, 1);
    await clickVertex(page, captions[0]);
    await waitForText(page, "#query-status", `Added all 0 edges of shop:${MARKUP}`);
    await waitForText(page, "#details", `${MARKUP}9007199254740993`);
    await page.check("#show-table");
    await waitForText(page, "#table-view th", MARKUP);
    await waitForText(page, "#table-view td >> nth=1", "rate: 2.0");

    await page.click("text=Stream");
    await page.selectOption("#from", "earliest");
    await page.click("#follow");
    await waitForText(page, "#changes", `${MARKUP}: 9007199254740993`);
    assert.equal(await page.locator("img, b").count(), 0);
  });

  test("every limit of a view is stated", async (context) => {
    const page = await openWriter(context);
    const creation =
      "CREATE (h:hub {key: 'h'}) WITH h UNWIND range(1, 600) AS i MERGE (t:leaf {key: toString(i)}) CREATE (h)-[:to]->(t)";
    await runQuery(page, creation, "edges created: 600");

    await runQuery(page, "UNWIND range(1, 1001) AS i RETURN i", "shows the first 1000");
    await runQuery(page, "MATCH (:hub {key: 'h'})-[e]->() RETURN e", "The graph omits 200");
    await runQuery(page, "MATCH (h:hub {key: 'h'}) RETURN h", "1 row");
    await clickVertex(page, "h");

    await waitForText(page, "#query-status", "newest 25 edges of hub:h, which has more");
    assert.equal((await listCaptions(page, "edge")).length, 25);
  });

  test("a followed stream misses no change across a restart", async (context) => {
    const page = await openPage(context, `${node.url}#stream`, node.rootToken);
    await page.fill("#labels", "device");
    await page.click("#follow");
    await waitForText(page, "#stream-status", "Following");
    node.runCommand("write", "--vertex=device:d1");
    await waitForText(page, "#changes", "device:d1");

    await page.context().setOffline(true);
    node.stopNode();
    await waitForText(page, "#stream-status", "interrupted");
    node.startNode();
    node.runCommand("write", "--vertex=device:d2");
    await page.context().setOffline(false);

    await waitForText(page, "#changes", "device:d2");
    await page.click("#stop");
    await waitForText(page, "#stream-status", "Stopped after 2 changes");
  });

  test("a stream that starts late says that it may omit changes", async (context) => {
    const page = await openPage(context, `${node.url}#stream`, node.rootToken);
    await page.context().setOffline(true);
    await page.click("#follow");
    await waitForText(page, "#stream-status", /…/);

    await page.context().setOffline(false);

    await waitForText(page, "#stream-status", "Following");
    assert.match(await page.textContent("#stream-status"), /may be missing/);
  });

  test("the running query under the pointer stays there when another ends", async (context) => {
    const page = await openPage(context, node.url, node.rootToken);
    const runaway = "UNWIND range(1, 100000) AS a UNWIND range(1, 100000) AS b RETURN sum(a % b)";
    const queryPages = [];
    await page.click("text=Cluster");
    for (const name of ["first", "second", "third"]) {
      queryPages.push(await openPage(context, node.url, node.rootToken));
      await queryPages.at(-1).fill("#statement", `${runaway} AS ${name}`);
    }
    for (const queryPage of queryPages) {
      await queryPage.click("#run");
    }
    await waitForText(page, "#reads", /first.*second.*third/);
    await page.locator("#reads tr", { hasText: "second" }).getByRole("button").hover();

    await queryPages[0].click("#cancel");
    await page
      .locator("#reads tr", { hasText: "AS first", hasNotText: "ended" })
      .waitFor({ state: "detached" });
    await page.mouse.down();
    await page.mouse.up();

    await waitForText(queryPages[1], "#query-status", "CANCELLED");
    assert.equal(await queryPages[2].textContent("#query-status"), "Running…");
  });

  test("the cluster page shows a group's lag, and cancels a running query", async (context) => {
    node.runCommand(
      "stream",
      "--group=audit",
      "--from=earliest",
      "--no-follow",
      "--exec=cat >/dev/null",
    );
    node.runCommand("write", "--vertex=account:late");
    const page = await openPage(context, node.url, node.rootToken);
    await runQuery(
      page,
      "UNWIND range(1, 100000) AS a UNWIND range(1, 100000) AS b RETURN sum(a % b)",
      "Running",
    );

    await page.click("text=Cluster");
    await page.locator("#reads tr", { hasText: "UNWIND" }).getByRole("button").click();

    await waitForText(page, "#groups", "audit");
    const cells = await page.locator("#groups td").allTextContents();
    assert.deepEqual(cells.slice(0, 3), ["audit", "0", "1"]);
    await page.click("nav >> text=Query");
    await waitForText(page, "#query-status", "CANCELLED");
  });
});
