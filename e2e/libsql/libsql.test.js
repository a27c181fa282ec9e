// libSQL's own client, and Drizzle on top of it, against real replicas.

import assert from "node:assert/strict";
import { test as nodeTest } from "node:test";
import { fileURLToPath } from "node:url";

import { createClient } from "@libsql/client";
import { eq, relations, sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { migrate } from "drizzle-orm/libsql/migrator";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

import { Replica } from "../../clients/typescript/dist/test/replica.js";

// The limit only keeps a failing test from hanging.
const test = (name, body) => nodeTest(name, { timeout: 120_000 }, body);

const schema = `
  CREATE ROLE member GRANTED BY founder;
  CREATE TABLE authors (id INTEGER PRIMARY KEY, name TEXT NOT NULL, photo BLOB, rating REAL);
  CREATE TABLE posts (
    id INTEGER PRIMARY KEY, author_id INTEGER NOT NULL REFERENCES authors (id) ON DELETE CASCADE,
    title TEXT NOT NULL, likes COUNTER NOT NULL DEFAULT 0);
  CREATE POLICY anyone ON posts USING (has_role('member'));`;

function connect(t, replica, options) {
  const client = createClient({ url: replica.url, authToken: replica.token, ...options });
  t.after(() => client.close());
  return client;
}

const values = async (client, query) => (await client.execute(query)).rows.map((row) => Array.from(row));

/** Checks that the second replica comes to show the first one's rows. */
async function assertSame(a, b, ...tables) {
  const { heads } = await a.db.status();
  for (const table of tables) {
    const query = `SELECT * FROM ${table} ORDER BY 1`;
    assert.deepEqual((await b.db.query(query, [], { after: heads })).rows, (await a.db.query(query)).rows);
  }
}

test("values, parameters and errors", async (t) => {
  const a = await Replica.found(t, schema), b = await a.enrol();
  const client = connect(t, a, { intMode: "bigint" });
  const photo = Uint8Array.of(0, 255, 7, 1);
  const { lastInsertRowid, rowsAffected } = await client.execute({
    sql: "INSERT INTO authors (name, photo, rating) VALUES (:name, @photo, $rating)",
    args: { name: "Åsa 🌊", photo, rating: 4.5 },
  });
  assert.equal(rowsAffected, 1);
  const read = await client.execute({ sql: "SELECT *, ? AS big, NULL AS none FROM authors WHERE id = ?", args: [2n ** 63n - 1n, lastInsertRowid] });
  assert.deepEqual(Array.from(read.rows[0]), [lastInsertRowid, "Åsa 🌊", photo.buffer, 4.5, 2n ** 63n - 1n, null]);
  assert.deepEqual(read.columnTypes, ["INTEGER", "TEXT", "BLOB", "REAL", "", ""]);

  await assert.rejects(client.execute("SELEC"), /SQLITE_ERROR.*SELEC/);
  await assert.rejects(client.execute("INSERT INTO posts (author_id, title) VALUES (1, 'x')"), { code: /^SQLITE_CONSTRAINT/ });
  await assert.rejects(connect(t, b).execute("INSERT INTO authors (name) VALUES ('x')"), { code: "SQLITE_AUTH" });
  await assert.rejects(connect(t, a, { authToken: "wrong" }).execute("SELECT 1"), /401/);
  await assertSame(a, b, "authors");
});

test("batches, transactions and savepoints", async (t) => {
  const a = await Replica.found(t, schema), b = await a.enrol();
  const client = connect(t, a), add = (id) => ({ sql: "INSERT INTO authors (id, name) VALUES (?, 'x')", args: [id] });
  const ids = async (from = client) => (await values(from, "SELECT id FROM authors ORDER BY id")).flat();

  const { position } = await a.db.status();
  await client.batch([add(1), add(2)], "write");
  assert.equal((await a.db.status()).position, position + 1);
  await assert.rejects(client.batch([add(3), add(1)], "write"), { code: /^SQLITE_CONSTRAINT/ });
  await assert.rejects(client.batch([add(3)], "read"));
  assert.deepEqual(await ids(), [1, 2]);

  const tx = await client.transaction("write");
  await tx.execute(add(3));
  await tx.executeMultiple("SAVEPOINT s; DELETE FROM authors; ROLLBACK TO s; RELEASE s");
  assert.deepEqual([await ids(tx), await ids()], [[1, 2, 3], [1, 2]]);
  // An open transaction does not hold up what peers write.
  const { op } = await b.db.execute("INSERT INTO posts (author_id, title) VALUES (1, 'meanwhile')", [], { after: (await a.db.status()).heads });
  assert.equal((await a.db.query("SELECT title FROM posts", [], { after: op })).rows.length, 1);
  await tx.commit();

  const undone = await client.transaction("deferred");
  await undone.execute("DELETE FROM authors");
  await undone.rollback();
  assert.deepEqual(await ids(), [1, 2, 3]);
  await assertSame(a, b, "authors", "posts");
});

const authors = sqliteTable("authors", { id: integer().primaryKey(), name: text().notNull() });
const posts = sqliteTable("posts", {
  id: integer().primaryKey(),
  authorId: integer("author_id").notNull().references(() => authors.id),
  title: text().notNull(),
  likes: integer().notNull().default(0),
});
const tables = {
  authors,
  posts,
  authorRelations: relations(authors, ({ many }) => ({ posts: many(posts) })),
  postRelations: relations(posts, ({ one }) => ({ author: one(authors, { fields: [posts.authorId], references: [authors.id] }) })),
};

test("Drizzle creates, reads, updates, deletes, joins and rolls back", async (t) => {
  const a = await Replica.found(t, schema), b = await a.enrol();
  const db = drizzle(connect(t, a), { schema: tables });
  const [vera, sam] = await db.insert(authors).values([{ name: "Vera" }, { name: "Sam" }]).returning();
  await db.insert(posts).values([{ authorId: vera.id, title: "Sandbags" }, { authorId: sam.id, title: "Boats" }]);
  await db.update(posts).set({ likes: sql`${posts.likes} + 2` }).where(eq(posts.authorId, vera.id));

  const joined = await db.select().from(posts).innerJoin(authors, eq(authors.id, posts.authorId)).orderBy(authors.name);
  assert.deepEqual(joined.map((row) => [row.authors.id, row.posts.title, row.posts.likes]), [[sam.id, "Boats", 0], [vera.id, "Sandbags", 2]]);

  await assert.rejects(db.transaction(async (tx) => {
    await tx.delete(posts);
    tx.rollback();
  }), /Rollback/);
  await db.transaction(async (tx) => {
    await tx.delete(authors).where(eq(authors.id, sam.id));
    await assert.rejects(tx.transaction(async (inner) => {
      await inner.delete(authors);
      inner.rollback();
    }), /Rollback/);
  });
  const left = await db.query.authors.findMany({ with: { posts: { columns: { title: true } } } });
  assert.deepEqual(left, [{ ...vera, posts: [{ title: "Sandbags" }] }]);
  await assertSame(a, b, "authors", "posts");
});

test("a founder's client makes and changes tables, as libSQL's own tests do", async (t) => {
  const a = await Replica.found(t, schema), b = await a.enrol();
  const client = connect(t, a);
  for (const round of [1, 2]) {
    await client.batch(["DROP TABLE IF EXISTS t", "CREATE TABLE t (a, b)", { sql: "INSERT INTO t VALUES (?, 'one')", args: [round] }], "write");
    assert.deepEqual(await values(client, "SELECT * FROM t"), [[round, "one"]]);
  }
  await client.executeMultiple("ALTER TABLE t ADD COLUMN c TEXT DEFAULT 'new'; INSERT INTO t (a) VALUES (3);");
  await client.migrate(["CREATE TABLE u (id INTEGER PRIMARY KEY AUTOINCREMENT)", "INSERT INTO u DEFAULT VALUES"]);
  assert.deepEqual(await values(client, "SELECT name FROM pragma_table_info('t')"), [["a"], ["b"], ["c"]]);
  await assert.rejects(connect(t, b).execute("CREATE TABLE mine (a)"), { code: "SQLITE_AUTH" });
  await assertSame(a, b, "t", "u");
});

test("Drizzle's migrator applies what drizzle-kit generated, once", async (t) => {
  const a = await Replica.found(t, "CREATE ROLE member GRANTED BY founder;"), b = await a.enrol();
  const client = connect(t, a), migrationsFolder = fileURLToPath(new URL("migrations", import.meta.url));
  await migrate(drizzle(client), { migrationsFolder });
  await client.execute("INSERT INTO users (email) VALUES ('vera@example.org')");
  await migrate(drizzle(client), { migrationsFolder });
  assert.deepEqual(await values(client, "SELECT email, admin, bio, created_at > 0 FROM users"), [["vera@example.org", 0, null, 1]]);
  await assertSame(a, b, "users", "__drizzle_migrations");
});
