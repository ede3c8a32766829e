import java.sql.DriverManager;

/** Pays through JDBC until it is given a line, and prints how often. Any error ends it. */
public class Pay {
    public static void main(String[] args) throws Exception {
        var env = System.getenv();
        var url = "jdbc:postgresql://" + env.get("PGHOST") + ":" + env.get("PGPORT") + "/" + env.get("PGDATABASE");
        var conn = DriverManager.getConnection(url, env.get("PGUSER"), env.get("PGPASSWORD"));
        conn.createStatement().execute("set app.payer = 'JDBC'");
        conn.setAutoCommit(false);
        var pay = conn.prepareStatement("insert into payments values (current_setting('app.payer'), ?)");
        int paid = 0;
        for (; System.in.available() == 0; paid++) {
            pay.setInt(1, paid);
            pay.executeUpdate();
            conn.commit();
        }
        System.out.println(paid);
    }
}
