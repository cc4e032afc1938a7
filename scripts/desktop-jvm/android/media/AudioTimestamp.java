package android.media;

public class AudioTimestamp { public long framePosition, nanoTime; }
