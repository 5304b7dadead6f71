// Exercises Neo4j's JavaScript driver for ExternalClientsIT, with the same steps and output as client.py.
const assert = require('node:assert/strict');
const timers = require('node:timers/promises');
const neo4j = require('neo4j-driver');

const address = process.argv[2];
const token = process.env.RAFTGRAPH_TOKEN;
const PAYMENT = `MERGE (a:account {key: 'javascript'}) MERGE (m:merchant {key: 'm-javascript'})
                 MERGE (a)-[e:paid {key: $key}]->(m) SET e.amount = 1`;

const getFirstValue = result => result.records[0].get(0);

async function checkDirectConnection() {
  const refused = neo4j.driver(`bolt+s://${address}`, neo4j.auth.basic('neo4j', 'wrong'));
  await assert.rejects(refused.getServerInfo(), {code: 'Neo.ClientError.Security.Unauthorized'});
  await refused.close();

  const driver = neo4j.driver(`bolt+s://${address}`, neo4j.auth.bearer(token), {useBigInt: true});
  const session = driver.session();
  const value = {list: [1n, -(2n ** 63n), 2.5, 'é😀', null, true], date: new neo4j.types.Date(1969n, 12n, 31n)};
  assert.deepEqual(getFirstValue(await session.run('RETURN $value', {value})), value);
  const numbers = (await session.run('UNWIND range(0, 49999) AS n RETURN n')).records.map(record => record.get('n'));
  assert.deepEqual(numbers, Array.from({length: 50000}, (_, index) => BigInt(index)));
  await assert.rejects(async () => session.run('RETRUN 1'), {code: 'Neo.ClientError.Statement.SyntaxError'});
  const transaction = await session.beginTransaction();
  const path = getFirstValue(await transaction.run("CREATE p = (:a {key: 'javascript'})<-[:r {w: 1}]-(:b) RETURN p"));
  assert.equal(path.segments[0].relationship.endNodeElementId, path.start.elementId);
  assert.equal(path.start.properties.key, 'javascript');
  await transaction.rollback();
  assert.equal(getFirstValue(await session.run("MATCH (n:a {key: 'javascript'}) RETURN count(n)")), 0n);
  await driver.close();
}

async function writeThroughFailover() {
  const driver = neo4j.driver(`neo4j+s://${address}`, neo4j.auth.basic('neo4j', token),
      {disableLosslessIntegers: true, maxTransactionRetryTime: 60000});
  let paymentCount = 0;
  const writePayment = () => driver.executeQuery(PAYMENT, {key: `p${paymentCount++}`}, {database: 'neo4j'});
  let isStopping = false;
  process.stdin.once('data', () => { isStopping = true; process.stdin.destroy(); });

  await writePayment();
  console.log('ready');
  while (!isStopping) {
    await writePayment();
    await timers.setTimeout(10);
  }
  for (let index = 0; index < 20; index++) {
    await writePayment();
  }
  const result = await driver.executeQuery(
      "MATCH (:account {key: 'javascript'})-[e]->() RETURN count(e)", {}, {routing: 'READ', database: 'neo4j'});
  assert.equal(getFirstValue(result), paymentCount);
  console.log(paymentCount);
  await driver.close();
}

checkDirectConnection().then(writeThroughFailover);
