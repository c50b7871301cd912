// Prints, as JSON, what Cube's compiler and driver answer: node cube_answers.js DRIVER_OPTIONS_AS_JSON.
Object.assign(process.env, {
  CUBEJS_TELEMETRY: 'false',
  // These two would need Cube's native module, which its package downloads from elsewhere.
  CUBEJS_TESSERACT_SQL_PLANNER: 'false',
  CUBEJS_TRANSPILATION_NATIVE: 'false',
});
console.log = console.error;  // Cube's warnings must stay out of the answers.
const { prepareCompiler, PostgresQuery } = require('@cubejs-backend/schema-compiler');
const { PostgresDriver } = require('@cubejs-backend/postgres-driver');

const MODEL = `
cube('sales', {
  sqlTable: 'retail.sales',
  joins: { products: { relationship: 'many_to_one', sql: \`\${CUBE}.product = \${products}.id\` } },
  measures: {
    count: { type: 'count' },
    revenue: { type: 'sum', sql: 'amount' },
    discount: { type: 'sum', sql: 'discount' },
    mean: { type: 'avg', sql: 'amount' },
    sizes: { type: 'countDistinct', sql: 'quantity' },
    rolling: { type: 'sum', sql: 'amount', rollingWindow: { trailing: '7 day' } },
  },
  dimensions: {
    id: { sql: 'id', type: 'number', primaryKey: true },
    band: { sql: 'quantity / 3 * 3', type: 'number' },
    time: { sql: 'sold_at', type: 'time', granularities: {
      sundays: { interval: '1 week', offset: '-1 day' },
      halfYear: { interval: '6 months', origin: '2024-02-01' },
    } },
  },
});
cube('products', {
  sqlTable: 'retail.products',
  measures: { price: { type: 'sum', sql: 'price' } },
  dimensions: { id: { sql: 'id', type: 'number', primaryKey: true }, sku: { sql: 'sku', type: 'string' } },
});`;

const by = (granularity) => ({
  timeDimensions: [{ dimension: 'sales.time', granularity, dateRange: ['2025-02-01', '2025-11-30'] }],
});
const where = (member, operator, value) => ({ filters: [{ member, operator, values: [value] }] });
const QUERIES = {
  bands: { dimensions: ['sales.band'], measures: ['sales.count', 'sales.mean', 'sales.sizes'] },
  months: by('month'),
  'days in New York': { ...by('day'), timezone: 'America/New_York' },
  'weeks from Sunday': by('sundays'),
  'half years': by('halfYear'),
  'rolling week': { ...by('day'), measures: ['sales.rolling'] },
  'sum across a join': { measures: ['products.price'], dimensions: ['sales.band'] },
  'filter on a measure': { ...where('sales.revenue', 'gt', '40000'), dimensions: ['products.id'] },
  'contains 100%': where('products.sku', 'contains', '100%'),
  'starts with AB_': where('products.sku', 'startsWith', 'AB_'),
  'top 10 with NULLs': {
    measures: ['sales.discount'],
    dimensions: ['products.id'],
    order: [{ id: 'sales.discount', desc: true }, { id: 'products.id' }],
    rowLimit: 10,
  },
};

// PostgreSQL's quotients have other numbers of digits.
const rounded = (cell) => (cell === null || isNaN(cell) ? cell : Number(Number(cell).toPrecision(12)));

async function main() {
  const files = { localPath: () => '.', dataSchemaFiles: async () => [{ fileName: 'retail.js', content: MODEL }] };
  const compilers = prepareCompiler(files, { adapter: 'postgres', nativeInstance: { newJinjaEngine: () => ({}) } });
  await compilers.compiler.compile();
  const driver = new PostgresDriver(JSON.parse(process.argv[2]));
  const columns = await driver.getColumnsForSpecificTables([{ schema_name: 'retail', table_name: 'sales' }]);
  const answers = { columns: columns.map((column) => JSON.stringify(column)).sort() };
  for (const [name, query] of Object.entries(QUERIES)) {
    const compiled = new PostgresQuery(compilers, { measures: ['sales.revenue'], timezone: 'UTC', ...query });
    const rows = await driver.query(...compiled.buildSqlAndParams());
    answers[name] = rows.map((row) => Object.values(row).map(rounded).join()).sort();
  }
  await driver.release();
  process.stdout.write(JSON.stringify(answers), () => process.exit());
}

main();
