const assert = require('node:assert/strict')
const { once } = require('node:events')
const { readFileSync } = require('node:fs')
const { Client } = require('pg')
const Cursor = require('pg-cursor')

const { USER_NAME, PASSWORD, CERTIFICATE, PORT, ENDLESS, HOSTILE } = process.env

async function connect() {
  const ssl = { ca: readFileSync(CERTIFICATE), host: '127.0.0.1' }
  const db = new Client({ host: '127.0.0.1', port: PORT, user: USER_NAME, password: PASSWORD, ssl })
  await db.connect()
  return db
}

const checks = {
  async values(db) {
    const values = [true, 7, 1.5, '12.34', HOSTILE, Buffer.from([0, 255]), new Date(1e12), [1, null], { a: [1] }, null]
    await db.query(`CREATE TABLE scratch.from_node (a bool, b int, c float8, d numeric(9,2), e text, f bytea,
                    g timestamptz, h int[], i json, j text)`)
    const text = `INSERT INTO scratch.from_node VALUES (${values.map((_, i) => `$${i + 1}`)})`
    for (const name of [undefined, 'insert', 'insert']) assert.equal((await db.query({ name, text, values })).rowCount, 1)
    const query = { text: 'FROM scratch.from_node WHERE e = $1 AND b = ANY($2)', rowMode: 'array' }
    assert.deepEqual((await db.query(query, [HOSTILE, [7, 8]])).rows, [values, values, values])
  },

  async exactValues(db) {
    const address = { street: '1 Rue du Café\nFlat 2' }
    await db.query(`CREATE TABLE scratch.exact AS
                    SELECT 1000 AS cents, 1234567890.12345678 AS balance, {'street': ''} AS address`)
    await db.query('UPDATE scratch.exact SET cents = cents * $1, balance = balance + $2, address = $3', [0.4, 1, address])
    const { rows } = await db.query('FROM scratch.exact WHERE address = $1', [address])
    assert.deepEqual(rows, [{ cents: 400, balance: '1234567891.12345678', address }])
    const times = `SELECT $1::timestamptz IS NULL OR (t::date <= $1 AND t >= $1) AS later, (t - $2)::text AS since
                   FROM (SELECT TIMESTAMP '2026-03-07 22:00' AS t)`
    await db.query(`SET TimeZone = 'UTC'`)
    const got = await db.query(times, ['2026-03-08T05:00+09:00', '2026-03-07 21:00'])
    assert.deepEqual(got.rows, [{ later: true, since: '01:00:00' }])
  },

  async nestedFloats(db) {
    await db.query(`CREATE TABLE scratch.floats AS
                    SELECT {'NaN': ['nan'::DOUBLE, 'inf', '-inf', -1e-300], 's': '"NaN \\', 'r': 'nan'::REAL} AS v`)
    const v = { NaN: ['NaN', 'Infinity', '-Infinity', -1e-300], s: '"NaN \\', r: 'NaN' }
    assert.deepEqual((await db.query('FROM scratch.floats WHERE v = $1', [v])).rows, [{ v }])
    const inJson = await db.query(`SELECT {'j': to_json(v.r)} AS s, MAP {'k': '[-inf, null, nan, -1]'::JSON} AS m FROM scratch.floats`)
    assert.deepEqual(inJson.rows, [{ s: { j: 'NaN' }, m: { k: ['-Infinity', null, 'NaN', -1] } }])
  },

  async cursor(db) {
    const cursor = db.query(new Cursor('SELECT id::int AS id FROM sales WHERE id >= $1 ORDER BY id', [10]))
    const ids = []
    for (let rows; (rows = await cursor.read(700)).length > 0; ) ids.push(...rows.map((row) => row.id))
    assert.deepEqual(ids, Array.from({ length: 4990 }, (_, i) => i + 10))
  },

  async transactions(db) {
    await db.query('BEGIN; CREATE TABLE scratch.undone AS SELECT 1 AS n; SAVEPOINT s; DELETE FROM scratch.undone')
    await assert.rejects(db.query('FROM salaries WHERE hidden = $1', [1]), { code: '42501' })
    await db.query('ROLLBACK TO s; COMMIT')
    assert.deepEqual((await db.query('FROM scratch.undone')).rows, [{ n: 1 }])
  },

  // The driver shuts its side right after its goodbye, and crashes if an error still comes.
  async goodbye() {
    for (let i = 0; i < 40; i++) {
      const db = await connect()
      await db.query('SELECT 1')
      await db.end()
    }
  },

  // The driver's own way is a statement on a second connection.
  async cancel(db) {
    const running = assert.rejects(db.query(ENDLESS), { code: '57014' })
    console.log('running')
    await once(process.stdin, 'data')
    const other = await connect()
    await other.query('SELECT pg_cancel_backend($1)', [db.processID])
    await Promise.all([running, other.end()])
  },
}

connect().then(async (db) => {
  await checks[process.argv[2]](db)
  await db.end()
})
