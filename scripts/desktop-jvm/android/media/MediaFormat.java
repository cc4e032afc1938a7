package android.media;

public class MediaFormat {
  public static final String KEY_MAX_WIDTH = "max-width", KEY_MAX_HEIGHT = "max-height";

  public static MediaFormat createVideoFormat(String mimeType, int width, int height) { return new MediaFormat(); }
  public void setInteger(String name, int value) {}
  public void setByteBuffer(String name, java.nio.ByteBuffer bytes) {}
}
