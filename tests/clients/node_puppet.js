// Obeys the orders that puppets.py describes. It cancels with pg_cancel_backend, through a second coordinator.
const { createInterface } = require('node:readline')
const { Client } = require('pg')

async function main() {
  const [db, other] = process.argv.slice(2).map((connectionString) => new Client({ connectionString }))
  await Promise.all([db.connect(), other.connect()])
  console.log('ready')
  let isOpen = false
  for await (const line of createInterface({ input: process.stdin })) {
    const [, cancelAfterMs, sql] = line.match(/^(\S+) (.*)$/)
    let canceled
    const cancel = () => (canceled = other.query('SELECT pg_cancel_backend($1)', [db.processID]))
    const timer = cancelAfterMs >= 0 && setTimeout(cancel, cancelAfterMs)
    // Like many programs, it does not wait for the BEGIN.
    if (!isOpen) db.query('BEGIN').catch(() => {})
    isOpen = sql !== 'COMMIT' && sql !== 'ROLLBACK'
    const outcome = await db.query(sql).then(() => 'ok', (error) => error.code)
    clearTimeout(timer)
    await canceled
    console.log(outcome)
  }
  await Promise.all([db.end(), other.end()])
}

main()
