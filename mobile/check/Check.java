import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import mobile.Listener;
import mobile.Mobile;
import mobile.Options;
import mobile.Replica;

/** Uses the generated Java bindings as an app would, on two replicas. */
public class Check {
  static final String SCHEMA =
      "CREATE ROLE cook GRANTED BY founder;"
          + "CREATE TABLE items (kitchen TEXT NOT NULL, name TEXT NOT NULL,"
          + " count COUNTER NOT NULL DEFAULT 0, PRIMARY KEY (kitchen, name));"
          + "CREATE POLICY stock ON items FOR ALL USING (has_role('cook', kitchen));";

  static final BlockingQueue<String> heard = new LinkedBlockingQueue<>();

  static void expect(String got, String part) {
    if (!got.contains(part)) {
      throw new AssertionError(got + " lacks " + part);
    }
  }

  public static void main(String[] folders) throws Exception {
    Mobile.found(folders[0], SCHEMA);
    Options listening = new Options();
    listening.setListen("127.0.0.1:0");
    listening.setNoDiscovery(true);
    Replica laptop = Mobile.open(folders[0], listening);
    laptop.execute("INSERT INTO items VALUES ('home', ?, ?)", "[\"eggs\", 12]");
    String ticket = laptop.invite("cook", "home");

    Options joining = new Options();
    joining.setDatabase(Mobile.databaseOf(ticket));
    joining.setNoDiscovery(true);
    Replica phone = Mobile.open(folders[1], joining);
    phone.join(ticket, 60_000);
    phone.subscribe("SELECT name, count FROM items", "", new Listener() {
      public void onRows(String answer) { heard.add(answer); }
      public void onError(String code, String message) { heard.add(code); }
    });
    expect(heard.take(), "[[\"eggs\",12]]");

    phone.setMetered(true);
    expect(phone.status(), "\"metered\":true");
    phone.pause();
    laptop.execute("UPDATE items SET count = count - 3", "");
    phone.execute("UPDATE items SET count = count - :n", "{\"n\": 2}");
    expect(heard.take(), "[[\"eggs\",10]]");
    phone.resume();
    expect(heard.take(), "[[\"eggs\",7]]");

    try {
      phone.execute("INSERT INTO items VALUES ('work', 'tea', 1)", "");
      throw new AssertionError("a forbidden write was saved");
    } catch (Exception e) {
      expect(e.getMessage(), "forbidden: ");
    }
    phone.close();
    expect(heard.take(), "closed");
    laptop.close();
    System.out.println("the Java bindings work");
    System.exit(0);
  }
}
