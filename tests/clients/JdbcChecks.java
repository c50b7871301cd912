import java.math.BigDecimal;
import java.sql.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;

/** Each public method is a check, chosen by the argument. */
public class JdbcChecks {
  public static void main(String[] arguments) throws Exception {
    try (Connection db = connect("127.0.0.1:" + System.getenv("PORT"), "")) {
      JdbcChecks.class.getMethod(arguments[0], Connection.class).invoke(null, db);
    }
  }

  public static void metadata(Connection db) throws Exception {
    DatabaseMetaData meta = db.getMetaData();
    expect("varve", rows(meta.getCatalogs(), "TABLE_CAT"));
    expect("information_schema pg_catalog public scratch shop sys", rows(meta.getSchemas(), "TABLE_SCHEM"));
    expect("sales|TABLE big_sales|VIEW", rows(meta.getTables(null, "public", "%", null), "TABLE_NAME", "TABLE_TYPE"));
    expect("SYSTEM VIEW", rows(meta.getTables(null, null, "pg_class", null), "TABLE_TYPE"));
    expect("storeXlist store_list", rows(meta.getTables(null, "shop", "store_list", null), "TABLE_NAME"));
    String escaped = "store" + meta.getSearchStringEscape() + "_list";
    expect("store_list", rows(meta.getTables(null, "shop", escaped, new String[] {"TABLE"}), "TABLE_NAME"));
    expect("id|int8|-5|NO amount|numeric|2|YES note|text|12|YES sold_at|timestamptz|93|YES tags|_int4|2003|YES",
        rows(meta.getColumns(null, "public", "sales", "%"), "COLUMN_NAME", "TYPE_NAME", "DATA_TYPE", "IS_NULLABLE"));
    expect("12|2", rows(meta.getColumns(null, null, "sales", "amount"), "COLUMN_SIZE", "DECIMAL_DIGITS"));
    for (ResultSet none : List.of(meta.getColumns(null, null, "salaries", "%"),
             meta.getPrimaryKeys(null, "public", "sales"), meta.getImportedKeys(null, "public", "sales"),
             meta.getExportedKeys(null, "public", "sales"), meta.getIndexInfo(null, "public", "sales", false, false),
             meta.getBestRowIdentifier(null, "public", "sales", 0, true), meta.getProcedures(null, "public", "%"),
             meta.getFunctions(null, "public", "%"), meta.getUDTs(null, "public", "%", null))) {
      expect(false, none.next());
    }
    expect("name|store_list_pkey", rows(meta.getPrimaryKeys(null, "shop", "store_list"), "COLUMN_NAME", "PK_NAME"));
    expect("store_list|name", rows(meta.getImportedKeys(null, "shop", "storeXlist"), "PKTABLE_NAME", "FKCOLUMN_NAME"));
    expect("opened|A name|A", rows(meta.getIndexInfo(null, "shop", "storeXlist", false, false), "COLUMN_NAME", "ASC_OR_DESC"));
    expect(true, rows(meta.getTypeInfo(), "TYPE_NAME", "DATA_TYPE").contains("float8|8"));
    expect(true, meta.getSQLKeywords().contains("pivot") && !meta.getSQLKeywords().contains("select"));
    expect(63, meta.getMaxTableNameLength());
    expect("public", db.getSchema());
    expect(Connection.TRANSACTION_REPEATABLE_READ, db.getTransactionIsolation());
    expect(true, db.isValid(60));
  }

  public static void values(Connection db) throws Exception {
    expect("abc", query(db, "SELECT {fn RIGHT('abc', 5)} AS n"));
    Object[] values = {true, 7, 1L << 40, 1.5, new BigDecimal("12.34"), System.getenv("HOSTILE"), UUID.randomUUID(),
        LocalDate.of(2026, 3, 1), OffsetDateTime.parse("2026-03-01T12:00Z")};
    PreparedStatement echo = db.prepareStatement("SELECT ?, ?, ?, ?, ?, ?, ?, ?, ?::timestamptz, ?");
    for (int run = 0; run < 8; run++) {  // After five, it is prepared and binary.
      for (int i = 0; i < values.length; i++) echo.setObject(i + 1, values[i]);
      echo.setArray(values.length + 1, db.createArrayOf("int4", new Integer[] {1, null}));
      ResultSet row = echo.executeQuery();
      row.next();
      for (int i = 0; i < values.length; i++) expect(values[i], row.getObject(i + 1, values[i].getClass()));
      expect("[1, null]", Arrays.toString((Object[]) row.getArray(values.length + 1).getArray()));
      expect("numeric", row.getMetaData().getColumnTypeName(5));
    }
  }

  public static void dateLessADate(Connection db) throws Exception {
    PreparedStatement days = db.prepareStatement("SELECT DATE '2026-03-10' - ? AS n");
    for (int run = 0; run < 8; run++) {
      days.setDate(1, java.sql.Date.valueOf("2026-03-08"));
      expect("2", rows(days.executeQuery(), "n"));
    }
  }

  public static void describedDivisor(Connection db) throws Exception {
    PreparedStatement half = db.prepareStatement("SELECT (qty / coalesce(?, 2))::float8 AS n FROM (SELECT 3 AS qty) t");
    int described = half.getParameterMetaData().getParameterType(1);
    for (int run = 0; run < 8; run++) {
      half.setObject(1, null);
      expect("1", rows(half.executeQuery(), "n").replace(".0", ""));
      half.setNull(1, described);
      expect("1", rows(half.executeQuery(), "n").replace(".0", ""));
      half.setObject(1, "2", Types.OTHER);
      expect("1", rows(half.executeQuery(), "n").replace(".0", ""));
    }
    half.setNull(1, Types.NUMERIC);
    expect("1.5", rows(half.executeQuery(), "n"));
    half.setBigDecimal(1, new BigDecimal(2));
    expect("1.5", rows(half.executeQuery(), "n"));
  }

  public static void fetchSize(Connection db) throws Exception {
    db.setAutoCommit(false);
    Statement statement = db.createStatement();
    statement.setFetchSize(700);
    // Only a result that comes in pieces can be read at all.
    ResultSet endless = statement.executeQuery("FROM range(1000000000000000)");
    for (long i = 0; i < 3000; i++) {
      expect(i, endless.next() ? endless.getLong(1) : null);
      if (i % 1000 == 0) expect("5000", query(db, "SELECT count(*) AS n FROM sales"));
    }
    db.commit();
  }

  public static void batches(Connection db) throws Exception {
    db.createStatement().execute("CREATE TABLE scratch.batched (n INTEGER NOT NULL, note TEXT, sold TIMESTAMP)");
    db.setAutoCommit(false);
    expect(300, Arrays.stream(insert(db, 300, false)).sum());
    Savepoint before = db.setSavepoint();
    expect("23502", sqlState(() -> insert(db, 10, true)));
    db.rollback(before);
    db.commit();
    try (Connection rewriting = connect("127.0.0.1:" + System.getenv("PORT"), "&reWriteBatchedInserts=true")) {
      insert(rewriting, 300, false);
    }
    expect("600", query(db, "SELECT count(*) AS n FROM scratch.batched WHERE note = 'n' || n AND sold = '2026-03-01'"));
  }

  public static void autosave(Connection db) throws Exception {
    db.createStatement().execute("CREATE TABLE scratch.saved (n INTEGER)");
    try (Connection saving = connect("127.0.0.1:" + System.getenv("PORT"), "&autosave=always")) {
      saving.setAutoCommit(false);
      for (int n = 0; n < 1100; n++) {
        saving.createStatement().execute(n < 990 ? "SELECT 1" : "INSERT INTO scratch.saved VALUES (1)");
      }
      var own = saving.setSavepoint();
      saving.createStatement().execute("DELETE FROM scratch.saved");
      saving.rollback(own);
      saving.commit();
    }
    expect("110", query(db, "SELECT count(*) AS n FROM scratch.saved"));
  }

  public static void coarseTimes(Connection db) throws Exception {
    PreparedStatement later = db.prepareStatement("SELECT '2026-03-01 12:00'::timestamp(3) > ? AS n");
    later.setObject(1, java.time.OffsetDateTime.parse("2026-02-01T12:00+09:00"));
    ResultSet row = later.executeQuery();
    row.next();
    expect("true", row.getObject("n").toString());
  }

  public static void changedResults(Connection db) throws Exception {
    Statement ddl = db.createStatement();
    ddl.execute("CREATE TABLE scratch.totals AS SELECT 100 AS n, 7 AS cost");
    PreparedStatement totals = db.prepareStatement("SELECT * FROM scratch.totals");
    for (String columns : List.of("100::BIGINT AS n, 7::BIGINT AS cost", "7::BIGINT AS cost, 100::BIGINT AS n",
             "100::DECIMAL(9, 0) AS n", "100.5::DECIMAL(9, 1) AS n", "100.5::DOUBLE AS n, 1 AS added")) {
      for (int run = 0; run < 7; run++) totals.executeQuery();
      ddl.execute("CREATE OR REPLACE TABLE scratch.totals AS SELECT " + columns);
      ResultSet row = totals.executeQuery();
      row.next();
      expect(query(db, "FROM scratch.totals"), row.getObject("n").toString());
    }
    db.setAutoCommit(false);  // Here the driver could not prepare again.
    PreparedStatement scaled = db.prepareStatement("SELECT 3 * ? AS n");
    for (int scale = 1; scale < 10; scale++) {
      scaled.setBigDecimal(1, BigDecimal.valueOf(1, scale));
      ResultSet row = scaled.executeQuery();
      row.next();
      expect(BigDecimal.valueOf(3, scale), row.getObject("n"));
    }
  }

  public static void timestamps(Connection db) throws Exception {
    PreparedStatement later = db.prepareStatement("SELECT '2026-01-02 12:00:00'::timestamp(0) < ? AS n");
    later.setTimestamp(1, Timestamp.valueOf("2026-01-02 12:00:00.4"));
    expect("t", rows(later.executeQuery(), "n"));
  }

  public static void cancel(Connection db) throws Exception {
    Statement statement = db.createStatement();
    var running = CompletableFuture.supplyAsync(() -> sqlState(() -> statement.execute(System.getenv("ENDLESS"))));
    System.out.println("running");
    System.in.read();
    statement.cancel();
    expect("57014", running.get());
    expect("1", query(db, "SELECT 1 AS n"));
  }

  public static void failover(Connection unused) throws Exception {
    String hosts = "127.0.0.1:" + System.getenv("DOOMED_PORT") + ",127.0.0.1:" + System.getenv("PORT");
    Connection first = connect(hosts, "&targetServerType=primary");
    ProcessHandle.of(Long.parseLong(System.getenv("DOOMED_PID"))).orElseThrow().destroyForcibly();
    while (first.isValid(60)) Thread.sleep(10);
    expect("5000", query(connect(hosts, "&targetServerType=primary"), "SELECT count(*) AS n FROM sales"));
  }

  static Connection connect(String hosts, String options) throws SQLException {
    String tls = "sslmode=verify-full&sslrootcert=" + System.getenv("CERTIFICATE");
    return DriverManager.getConnection(
        "jdbc:postgresql://" + hosts + "/varve?" + tls + options, System.getenv("USER_NAME"), System.getenv("PASSWORD"));
  }

  static int[] insert(Connection db, int count, boolean spoilLast) throws SQLException {
    PreparedStatement insert = db.prepareStatement("INSERT INTO scratch.batched VALUES (?, ?, ?)");
    for (int i = 0; i < count; i++) {
      insert.setObject(1, spoilLast && i == count - 1 ? null : i, Types.INTEGER);
      insert.setString(2, "n" + i);
      insert.setTimestamp(3, Timestamp.valueOf("2026-03-01 00:00:00"));
      insert.addBatch();
    }
    return insert.executeBatch();
  }

  static String query(Connection db, String sql) throws SQLException {
    return rows(db.createStatement().executeQuery(sql), "n");
  }

  static String rows(ResultSet result, String... columns) throws SQLException {
    StringJoiner rows = new StringJoiner(" ");
    while (result.next()) {
      StringJoiner row = new StringJoiner("|");
      for (String column : columns) row.add(result.getString(column));
      rows.add(row.toString());
    }
    return rows.toString();
  }

  static String sqlState(Callable<?> action) {
    try {
      action.call();
      return "no error";
    } catch (Exception error) {
      return ((SQLException) error).getSQLState();
    }
  }

  static void expect(Object expected, Object actual) {
    if (!expected.equals(actual)) throw new AssertionError("expected " + expected + " but got " + actual);
  }
}
