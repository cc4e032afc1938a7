package android.view;

import java.util.concurrent.LinkedBlockingQueue;

// Includes the methods of View. The dispatch methods stand for the window, which is 1,000 pixels square.
public class SurfaceView {
  public static final int VISIBLE = 0, GONE = 8;
  public static final LinkedBlockingQueue<Runnable> MAIN_QUEUE = new LinkedBlockingQueue<>();
  private final SurfaceHolder holder = new SurfaceHolder();
  private int visibility = GONE, width, height;

  public SurfaceView(android.content.Context context, android.util.AttributeSet attributes) {}

  public SurfaceHolder getHolder() { return holder; }
  public boolean post(Runnable action) { return MAIN_QUEUE.add(action); }
  public int getWindowVisibility() { return visibility; }
  public final int getMeasuredWidth() { return width; }
  public final int getMeasuredHeight() { return height; }
  public void requestLayout() { onMeasure(1000, 1000); }
  protected final void setMeasuredDimension(int nextWidth, int nextHeight) { width = nextWidth; height = nextHeight; }
  protected void onMeasure(int widthSpec, int heightSpec) { setMeasuredDimension(widthSpec, heightSpec); }
  protected void onWindowVisibilityChanged(int visibility) {}
  protected void onAttachedToWindow() {}
  protected void onDetachedFromWindow() {}

  public void dispatchVisibility(int next) { onWindowVisibilityChanged(visibility = next); }
  public void dispatchAttachment(boolean isAttached) { if (isAttached) onAttachedToWindow(); else onDetachedFromWindow(); }
}
