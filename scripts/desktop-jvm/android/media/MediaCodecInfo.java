package android.media;

public class MediaCodecInfo {
  public static class VideoCapabilities { public boolean isSizeSupported(int width, int height) { return true; } }

  public static class CodecCapabilities {
    public static final String FEATURE_AdaptivePlayback = "adaptive-playback";

    public boolean isFeatureSupported(String name) { return true; }
    public VideoCapabilities getVideoCapabilities() { return new VideoCapabilities(); }
  }

  public CodecCapabilities getCapabilitiesForType(String type) { return new CodecCapabilities(); }
}
