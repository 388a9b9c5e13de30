import com.google.cloud.NoCredentials;
import com.google.cloud.datastore.*;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;

/** Cancels puts at various moments, and prints the id of an equal put before each. See python/test_copies.py. */
public class Cancel {
  public static void main(String[] arguments) throws Exception {
    String host = "http://" + Objects.requireNonNull(System.getenv("DATASTORE_EMULATOR_HOST"));
    var options = DatastoreOptions.newBuilder().setProjectId("demo").setHost(host);
    Datastore client = options.setCredentials(NoCredentials.getInstance()).build().getService();
    var key = client.newKeyFactory().addAncestor(PathElement.of("Box", arguments[0])).setKind("Message").newKey();
    var message = FullEntity.newBuilder(key).build();
    for (int round = 0; round < 200; round++) {
      long began = System.nanoTime();
      System.out.println(client.put(message).getKey().getId());
      long took = System.nanoTime() - began;
      var doomed = new FutureTask<>(() -> client.put(message));
      Thread caller = new Thread(doomed);
      caller.start();
      LockSupport.parkNanos(took * (round % 20) / 20);
      doomed.cancel(true);
      caller.join();
    }
  }
}
