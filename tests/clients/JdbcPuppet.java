import java.io.*;
import java.sql.*;

/** Obeys the orders that puppets.py describes. */
public class JdbcPuppet {
  static void obey(Connection db, int cancelAfterMs, String sql) throws Exception {
    if (sql.equals("COMMIT")) {
      db.commit();
    } else if (sql.equals("ROLLBACK")) {
      db.rollback();
    } else {
      try (Statement statement = cancelAfterMs % 2 == 0 ? db.prepareStatement(sql) : db.createStatement()) {
        Thread canceler = new Thread(() -> {
          try {
            Thread.sleep(cancelAfterMs);
            statement.cancel();
          } catch (InterruptedException | SQLException tooLate) {
            // The statement has ended.
          }
        });
        if (cancelAfterMs >= 0) canceler.start();
        try {
          if (statement instanceof PreparedStatement prepared) prepared.execute(); else statement.execute(sql);
        } finally {
          canceler.interrupt();
          canceler.join();
        }
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    try (Connection db = DriverManager.getConnection(arguments[0])) {
      db.setAutoCommit(false);
      System.out.println("ready");
      BufferedReader orders = new BufferedReader(new InputStreamReader(System.in));
      for (String line; (line = orders.readLine()) != null;) {
        String[] order = line.split(" ", 2);
        try {
          obey(db, Integer.parseInt(order[0]), order[1]);
          System.out.println("ok");
        } catch (SQLException error) {
          System.out.println(error.getSQLState());
        }
      }
    }
  }
}
