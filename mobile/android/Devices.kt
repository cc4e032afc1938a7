package liverelay

import android.media.AudioAttributes
import android.media.AudioFormat
import android.media.AudioTimestamp
import android.media.AudioTrack
import android.media.MediaCodec
import android.media.MediaCodecInfo.CodecCapabilities
import android.media.MediaFormat
import android.view.Surface
import java.nio.ByteBuffer
import mobile.Mobile
import mobile.Speaker
import mobile.SpeakerPosition
import mobile.VideoDecoder

private const val MIME_TYPE = "video/avc"

// Any rendition of the default ladder fits, in either orientation.
private const val MIN_ADAPTIVE_SIDE = 1280

/** MediaCodec as a [VideoDecoder]. The Presenter handles its exceptions. */
class SurfaceDecoder(private val surface: Surface, private val onSize: (Long, Long) -> Unit) : VideoDecoder {
    private var codec: MediaCodec? = null
    private val info = MediaCodec.BufferInfo()
    private var outputIndex = -1

    override fun open(width: Long, height: Long, sps: ByteArray, pps: ByteArray?): Long {
        val codec = MediaCodec.createDecoderByType(MIME_TYPE).also { codec = it }
        val capabilities = codec.codecInfo.getCapabilitiesForType(MIME_TYPE)
        val side = maxOf(MIN_ADAPTIVE_SIDE, width.toInt(), height.toInt())
        val isAdaptive = capabilities.isFeatureSupported(CodecCapabilities.FEATURE_AdaptivePlayback) &&
            capabilities.videoCapabilities?.isSizeSupported(side, side) == true
        val format = MediaFormat.createVideoFormat(MIME_TYPE, width.toInt(), height.toInt())
        format.setByteBuffer("csd-0", ByteBuffer.wrap(sps))
        format.setByteBuffer("csd-1", ByteBuffer.wrap(pps))
        if (isAdaptive) {
            format.setInteger(MediaFormat.KEY_MAX_WIDTH, side)
            format.setInteger(MediaFormat.KEY_MAX_HEIGHT, side)
        }
        codec.configure(format, surface, null, 0)
        codec.start()
        return if (isAdaptive) side.toLong() else 0
    }

    override fun queueFrame(data: ByteArray, timestampMicros: Long): Boolean = with(codec!!) {
        val index = dequeueInputBuffer(0)
        if (index < 0) return false
        getInputBuffer(index)!!.put(data)
        queueInputBuffer(index, 0, data.size, timestampMicros, 0)
        true
    }

    override fun dequeuePicture(timeoutMicros: Long): Long {
        outputIndex = codec!!.dequeueOutputBuffer(info, timeoutMicros)
        return if (outputIndex < 0) -1 else info.presentationTimeUs
    }

    override fun releasePicture(isDisplayed: Boolean, delayMicros: Long) = with(codec!!) {
        if (isDisplayed) releaseOutputBuffer(outputIndex, System.nanoTime() + 1000 * delayMicros) else releaseOutputBuffer(outputIndex, false)
    }

    override fun setPictureSize(width: Long, height: Long) = onSize(width, height)

    override fun close() {
        codec?.release()
        codec = null
    }
}

/** AudioTrack as a [Speaker]. The Presenter handles its exceptions. */
class TrackSpeaker : Speaker {
    private var track: AudioTrack? = null
    private val timestamp = AudioTimestamp()

    override fun open() {
        val format = AudioFormat.Builder().setSampleRate(Mobile.SampleRate.toInt())
            .setChannelMask(AudioFormat.CHANNEL_OUT_STEREO).setEncoding(AudioFormat.ENCODING_PCM_16BIT).build()
        val attributes = AudioAttributes.Builder().setUsage(AudioAttributes.USAGE_MEDIA).build()
        // Twice the minimum survives a garbage collection.
        val size = 2 * AudioTrack.getMinBufferSize(Mobile.SampleRate.toInt(), AudioFormat.CHANNEL_OUT_STEREO, AudioFormat.ENCODING_PCM_16BIT)
        track = AudioTrack(attributes, format, size, AudioTrack.MODE_STREAM, 0)
        track!!.play()
    }

    override fun write(pcm: ByteArray) {
        val result = track!!.write(pcm, 0, pcm.size)
        check(result == pcm.size) { "AudioTrack.write returned $result, expected ${pcm.size}" }
    }

    override fun getPosition() = SpeakerPosition().apply {
        val hasTimestamp = track!!.getTimestamp(timestamp)
        sampleIndex = if (hasTimestamp) timestamp.framePosition else track!!.playbackHeadPosition.toLong()
        ageMicros = if (hasTimestamp) (System.nanoTime() - timestamp.nanoTime) / 1000 else 0
    }

    override fun close() {
        track?.release()
        track = null
    }
}
