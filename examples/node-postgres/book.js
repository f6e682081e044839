// Books slots with node-postgres, each exactly once. Usage: node book.js DSN FIRST_SLOT COUNT

import { randomUUID } from 'node:crypto'
import { setTimeout as sleep } from 'node:timers/promises'
import pg from 'pg'

// The outcome is unknown, or the refusal is one that passes. See docs/errors.md.
const WORTH_ANOTHER_NODE = new Set(['40003', '55T01', '57P01', '57P03'])
const WORTH_REPEATING = new Set([...WORTH_ANOTHER_NODE, '53T01', '55T02', '57014'])
const PATIENCE_MS = 60_000
const ANSWER_MS = 5000
const DESKS = 10

// The node in use, as an index into the pools.
let current = 0

// A pool for each node, so that a node that fails can be left with all its connections.
function poolsFor(dsn) {
  const [, before, hosts, after] = dsn.match(/^(.*@)([^/]+)(.*)$/)
  return hosts.split(',').map((host) => {
    const limits = { max: DESKS, connectionTimeoutMillis: ANSWER_MS, query_timeout: ANSWER_MS }
    const pool = new pg.Pool({ connectionString: before + host + after, ...limits })
    // Unheard, a lost connection would end the process. A query that was using it fails as well.
    return pool.on('error', () => {}).on('connect', (client) => client.on('error', () => {}))
  })
}

async function attempt(pool, requestId, slot) {
  const client = await pool.connect()
  try {
    const values = [requestId, 'SGSIN', 7, slot, 4711, ['NLRTM', 'DEHAM', 'BEANR']]
    const { rows } = await client.query('SELECT tidemark.request_id($1), book($2, $3, $4, $5, $6)', values)
    client.release()
    return rows[0].book
  } catch (error) {
    // Its answer may still be on the way, so the connection is closed.
    client.release(true)
    throw error
  }
}

async function book(pools, slot) {
  // One id for the booking, however many attempts it takes.
  const requestId = randomUUID()
  const deadline = Date.now() + PATIENCE_MS
  let mayBeBooked = false
  for (;;) {
    const node = current
    try {
      return await attempt(pools[node], requestId, slot)
    } catch (error) {
      const connectionLost = !(error instanceof pg.DatabaseError)
      mayBeBooked ||= connectionLost || error.code === '40003'
      if (!(connectionLost || WORTH_REPEATING.has(error.code)) || Date.now() > deadline) {
        // An error speaks only for its own attempt.
        throw mayBeBooked ? new Error(`slot ${slot} may be booked: repeat request ${requestId} to find out`) : error
      }
      if (node === current && (connectionLost || WORTH_ANOTHER_NODE.has(error.code))) current = (node + 1) % pools.length
      await sleep(100)
    }
  }
}

const [dsn, first, count] = process.argv.slice(2)
const pools = poolsFor(dsn)
const slots = Array.from({ length: Number(count) }, (_, index) => Number(first) + index)
const [waiting, answers] = [slots.values(), new Map()]
let hasFailed = false
async function work() {
  for (const slot of waiting) answers.set(slot, await book(pools, slot).catch((error) => ((hasFailed = true), error.message)))
}
await Promise.all(Array.from({ length: DESKS }, work))
// Closing the pools would wait for a node that is silent.
process.stdout.write(slots.map((slot) => `slot ${slot}: ${answers.get(slot)}\n`).join(''), () => process.exit(Number(hasFailed)))
