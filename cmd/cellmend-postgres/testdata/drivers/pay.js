// Pays through node-postgres until its input ends, and prints how often. Any error ends it.
const { Client } = require("pg");

async function pay() {
  let going = true, paid = 0;
  process.stdin.on("end", () => (going = false)).resume();
  const client = new Client();
  await client.connect();
  await client.query("set app.payer = 'node-postgres'");
  for (; going; paid++) {
    await client.query("begin");
    await client.query({ name: "pay", text: "insert into payments values (current_setting('app.payer'), $1)", values: [paid] });
    await client.query("commit");
  }
  console.log(paid);
  await client.end();
}

pay();
