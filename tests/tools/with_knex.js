// Knex's migrations and query builder. Usage: node with_knex.js URL
const assert = require("node:assert/strict");

const migrations = {
  first: {
    up: (knex) =>
      knex.schema
        .createTable("users", (table) => {
          table.increments("id");
          table.string("user_name").notNullable().unique();
          table.enu("plan", ["free", "paid"]).defaultTo("free");
          table.string("fax");
          table.timestamps(true, true);
        })
        .createTable("accounts", (table) => {
          table.bigIncrements("id");
          table.string("account_name", 40).index();
          table.float("balance");
          table.jsonb("settings");
          table.integer("user_id").unsigned().references("users.id").onDelete("CASCADE");
        }),
    down: (knex) => knex.schema.dropTable("accounts").dropTable("users"),
  },
  second: {
    up: (knex) =>
      knex.schema.alterTable("users", (table) => {
        table.boolean("active").notNullable().defaultTo(true);
        table.renameColumn("user_name", "login");
        table.dropColumn("fax");
      }),
    down: (knex) => knex.schema.alterTable("users", (table) => table.renameColumn("login", "user_name")),
  },
};
const migrationSource = {
  getMigrations: async () => Object.keys(migrations),
  getMigrationName: (name) => name,
  getMigration: async (name) => migrations[name],
};
const knex = require("knex")({ client: "pg", connection: process.argv[2], migrations: { migrationSource } });

async function main() {
  await knex.migrate.up();
  const [tim] = await knex("users").insert({ user_name: "Tim" }).returning("id");
  await knex("accounts").insert({ account_name: "knex", balance: 1.1, settings: { theme: "dark" }, user_id: tim.id });
  await knex.transaction(async (outer) => {
    await outer("users").insert({ user_name: "Ann", plan: "paid" });
    const nested = outer.transaction(async (inner) => {
      await inner("users").insert({ user_name: "Cy" });
      await inner("users").insert({ user_name: "Tim" });
    });
    await assert.rejects(nested, { code: "23505", constraint: "users_user_name_unique" });
  });
  await assert.rejects(knex("users").insert({ user_name: "Di", plan: "gold" }), { code: "23514" });
  const accounts = knex("users").join("accounts", "users.id", "accounts.user_id");
  assert.deepEqual(await accounts.whereJsonSupersetOf("settings", { theme: "dark" }).select("user_name", "balance"), [
    { user_name: "Tim", balance: 1.1 },
  ]);

  await knex.migrate.latest();
  assert.deepEqual(await knex("users").where({ active: true }).orderBy("login").pluck("login"), ["Ann", "Tim"]);
  const columns = await knex("users").columnInfo();
  assert.deepEqual(Object.keys(columns).sort(), ["active", "created_at", "id", "login", "plan", "updated_at"]);
  assert.deepEqual(columns.login, { type: "character varying", maxLength: 255, nullable: false, defaultValue: null });
  assert.equal(columns.plan.defaultValue, "'free'::text");
  assert.equal(columns.id.defaultValue, "nextval('users_id_seq'::regclass)");
  assert.equal(await knex.schema.hasColumn("users", "fax"), false);
  await knex("users").where({ login: "Tim" }).del();
  assert.deepEqual(await knex("accounts").count(), [{ count: "0" }]);

  await knex.migrate.rollback({}, true);
  assert.equal(await knex.schema.hasTable("users"), false);
}

main().finally(() => knex.destroy());
