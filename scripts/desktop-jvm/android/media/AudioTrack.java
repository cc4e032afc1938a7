package android.media;

// Consumes 48 stereo samples a millisecond, and blocks a writer while its buffer is full.
public class AudioTrack {
  public static final int MODE_STREAM = 1;
  public static volatile int openCount, audibleMillis;
  private final int bufferMillis;
  private long writtenMillis, endNanos;

  public AudioTrack(AudioAttributes attributes, AudioFormat format, int size, int mode, int sessionId) { bufferMillis = size / 192; }

  public static int getMinBufferSize(int sampleRate, int channelMask, int encoding) { return 40 * 192; }
  public void play() { openCount++; }
  public void release() { openCount--; }
  public int getPlaybackHeadPosition() { return 0; }
  private long getQueuedNanos() { return Math.max(endNanos - System.nanoTime(), 0); }

  public boolean getTimestamp(AudioTimestamp timestamp) {
    timestamp.nanoTime = System.nanoTime();
    timestamp.framePosition = 48 * writtenMillis - 48 * getQueuedNanos() / 1_000_000;
    return writtenMillis > 0;
  }

  public int write(byte[] pcm, int offset, int size) throws InterruptedException {
    writtenMillis += size / 192;
    endNanos = Math.max(endNanos, System.nanoTime()) + size / 192 * 1_000_000L;
    if (!java.util.Arrays.equals(pcm, new byte[size])) audibleMillis += size / 192;
    Thread.sleep(Math.max(getQueuedNanos() / 1_000_000 - bufferMillis, 0));
    return size;
  }
}
