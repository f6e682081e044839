// Books slots with node-postgres, each exactly once. Usage: node book.js DSN FIRST_SLOT COUNT

import { randomUUID } from 'node:crypto'
import { setTimeout as sleep } from 'node:timers/promises'
import pg from 'pg'

// The outcome is unknown, or the refusal is one that passes. See docs/sql.md.
const WORTH_REPEATING = new Set(['40003', '53T01', '55T01', '55T02', '57014', '57P01', '57P03'])
const PATIENCE_MS = 60_000

// node-postgres takes one host, so there is a pool for each node, and each attempt goes to the next.
function poolsFor(dsn) {
  const [, before, hosts, after] = dsn.match(/^(.*@)([^/]+)(.*)$/)
  return hosts.split(',').map((host) => {
    const pool = new pg.Pool({ connectionString: before + host + after, max: 4, connectionTimeoutMillis: 2000 })
    // Unheard, a lost connection would end the process. A query that was using it fails as well.
    return pool.on('error', () => {}).on('connect', (client) => client.on('error', () => {}))
  })
}

async function attempt(pool, requestId, slot) {
  // Both statements must go over the same connection.
  const client = await pool.connect()
  try {
    await client.query(`SET tidemark.request_id = ${client.escapeLiteral(requestId)}`)
    const values = ['SGSIN', 7, slot, 4711, ['NLRTM', 'DEHAM', 'BEANR']]
    const { rows } = await client.query('SELECT book($1, $2, $3, $4, $5)', values)
    return rows[0].book
  } finally {
    client.release()
  }
}

async function book(pools, slot) {
  // One id for the booking, however many attempts it takes.
  const requestId = randomUUID()
  const deadline = Date.now() + PATIENCE_MS
  for (let number = 0; ; number++) {
    try {
      return await attempt(pools[number % pools.length], requestId, slot)
    } catch (error) {
      const connectionLost = !(error instanceof pg.DatabaseError)
      if (!(connectionLost || WORTH_REPEATING.has(error.code)) || Date.now() > deadline) throw error
      await sleep(100)
    }
  }
}

const [dsn, first, count] = process.argv.slice(2)
const pools = poolsFor(dsn)
const slots = Array.from({ length: Number(count) }, (_, index) => Number(first) + index)
const answers = await Promise.all(slots.map((slot) => book(pools, slot)))
slots.forEach((slot, index) => console.log(`slot ${slot}: ${answers[index]}`))
await Promise.all(pools.map((pool) => pool.end()))
