package android.net;

public class ConnectivityManager {
  public static final ConnectivityManager INSTANCE = new ConnectivityManager();
  public NetworkCallback callback;
  private final Network network = new Network();

  public static class NetworkCallback { public void onAvailable(Network network) {} }

  public Network getActiveNetwork() { return network; }
  public void registerDefaultNetworkCallback(NetworkCallback next) { (callback = next).onAvailable(network); }
  public void unregisterNetworkCallback(NetworkCallback previous) { callback = null; }
}
