package android.view;

public class SurfaceHolder {
  public Callback callback;
  public Surface currentSurface;

  public interface Callback {
    void surfaceCreated(SurfaceHolder holder);
    void surfaceChanged(SurfaceHolder holder, int format, int width, int height);
    void surfaceDestroyed(SurfaceHolder holder);
  }

  public void addCallback(Callback next) { callback = next; }
  public Surface getSurface() { return currentSurface; }
}
