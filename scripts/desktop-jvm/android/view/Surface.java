package android.view;

// Counts the pictures that it is given, and the decoders that are connected to it.
public class Surface {
  public volatile int pictureCount, decoderCount;
  public volatile long firstPictureNanos, lastPictureNanos, maxGapNanos;

  public void addPicture(long displayNanos) {
    if (pictureCount == 0) firstPictureNanos = displayNanos;
    else maxGapNanos = Math.max(maxGapNanos, displayNanos - lastPictureNanos);
    lastPictureNanos = displayNanos;
    pictureCount++;
  }
}
