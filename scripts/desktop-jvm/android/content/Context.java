package android.content;

public class Context {
  public final <T> T getSystemService(Class<T> type) { return type.cast(android.net.ConnectivityManager.INSTANCE); }
}
