package android.media;

import android.view.Surface;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ArrayBlockingQueue;

// Decodes nothing. It holds four frames, and throws unless the first has an IDR slice.
public class MediaCodec {
  public static volatile boolean failsOnce;
  private final ArrayBlockingQueue<Long> timestamps = new ArrayBlockingQueue<>(4);
  private final ByteBuffer input = ByteBuffer.allocate(1 << 20);
  private Surface surface;
  private boolean hasKeyframe;

  public static class BufferInfo { public long presentationTimeUs; }

  public static MediaCodec createDecoderByType(String type) { return new MediaCodec(); }
  public MediaCodecInfo getCodecInfo() { return new MediaCodecInfo(); }
  public void start() {}
  public void release() { if (surface != null) surface.decoderCount--; }
  public int dequeueInputBuffer(long timeoutMicros) { return timestamps.remainingCapacity() > 0 ? 0 : -1; }
  public ByteBuffer getInputBuffer(int index) { return input.clear(); }
  public void releaseOutputBuffer(int index, boolean isRendered) {}
  public void releaseOutputBuffer(int index, long displayNanos) { surface.addPicture(displayNanos); }

  public void configure(MediaFormat format, Surface output, Object crypto, int flags) {
    if (output.decoderCount > 0) throw new IllegalArgumentException("the surface has another decoder");
    (surface = output).decoderCount++;
  }

  public void queueInputBuffer(int index, int offset, int size, long timestampMicros, int flags) {
    if (failsOnce) {
      failsOnce = false;
      throw new IllegalStateException("injected failure");
    }
    hasKeyframe |= new String(input.array(), offset, size, StandardCharsets.ISO_8859_1).matches("(?s).*\0\0\1[%Ee].*");
    if (!hasKeyframe) throw new IllegalStateException("the first frame is no keyframe");
    timestamps.add(timestampMicros);
  }

  public int dequeueOutputBuffer(BufferInfo info, long timeoutMicros) throws InterruptedException {
    Long timestamp = timestamps.poll(timeoutMicros, java.util.concurrent.TimeUnit.MICROSECONDS);
    if (timestamp == null) return -1;
    info.presentationTimeUs = timestamp;
    return 0;
  }
}
