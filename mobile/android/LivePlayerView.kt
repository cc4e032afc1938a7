package liverelay

import android.content.Context
import android.net.ConnectivityManager
import android.net.Network
import android.util.AttributeSet
import android.view.SurfaceHolder
import android.view.SurfaceView
import mobile.Mobile
import mobile.Options
import mobile.Presenter
import mobile.PresenterListener

/** Plays one show at a time. It only forwards Android's callbacks to a [Presenter]. Use it on the main thread. */
class LivePlayerView @JvmOverloads constructor(context: Context, attributes: AttributeSet? = null) : SurfaceView(context, attributes) {
    /** Receive the arguments of [PresenterListener]'s methods, on the main thread, for the current show only. */
    var onEvent: (kind: String, reason: String) -> Unit = { _, _ -> }
    var onStop: (reason: String, message: String) -> Unit = { _, _ -> }

    var presenter: Presenter? = null
        private set
    private var decoder: SurfaceDecoder? = null
    private var aspectRatio = 0.0
    private val connectivity = context.getSystemService(ConnectivityManager::class.java)
    private val networkCallback = object : ConnectivityManager.NetworkCallback() {
        override fun onAvailable(network: Network) {
            post {
                if (network != currentNetwork) presenter?.player?.notifyNetworkChange()
                currentNetwork = network
            }
        }
    }
    private var currentNetwork: Network? = null

    init {
        holder.addCallback(object : SurfaceHolder.Callback {
            override fun surfaceCreated(holder: SurfaceHolder) = setDecoder(SurfaceDecoder(holder.surface, ::resize))
            override fun surfaceChanged(holder: SurfaceHolder, format: Int, width: Int, height: Int) {}
            override fun surfaceDestroyed(holder: SurfaceHolder) = setDecoder(null)
        })
    }

    /** Replaces the current show. It throws if [options] are invalid. A prepared show plays at `presenter.setPrepared(false)`. */
    fun start(options: Options, isPrepared: Boolean = false) {
        stop()
        var started: Presenter? = null
        started = Mobile.newPresenter(options, TrackSpeaker(), object : PresenterListener {
            override fun onEvent(kind: String, reason: String, durationMillis: Long) {
                post { if (presenter === started) this@LivePlayerView.onEvent.invoke(kind, reason) }
            }

            override fun onStop(reason: String, message: String) {
                post { if (presenter === started) this@LivePlayerView.onStop.invoke(reason, message) }
            }
        })
        presenter = started
        started.setDecoder(decoder)
        started.setPrepared(isPrepared)
        started.setForeground(windowVisibility == VISIBLE)
    }

    fun stop() {
        presenter?.setDecoder(null) // A surface accepts one decoder at a time.
        presenter?.stop()
        presenter = null
    }

    private fun setDecoder(next: SurfaceDecoder?) {
        decoder = next
        presenter?.setDecoder(next)
    }

    private fun resize(width: Long, height: Long) {
        post {
            aspectRatio = width.toDouble() / height
            requestLayout()
        }
    }

    override fun onMeasure(widthSpec: Int, heightSpec: Int) {
        super.onMeasure(widthSpec, heightSpec)
        if (aspectRatio == 0.0) return
        val width = minOf(measuredWidth.toDouble(), measuredHeight * aspectRatio)
        setMeasuredDimension(Math.round(width).toInt(), Math.round(width / aspectRatio).toInt())
    }

    override fun onWindowVisibilityChanged(visibility: Int) {
        super.onWindowVisibilityChanged(visibility)
        presenter?.setForeground(visibility == VISIBLE)
    }

    override fun onAttachedToWindow() {
        super.onAttachedToWindow()
        currentNetwork = connectivity.activeNetwork
        connectivity.registerDefaultNetworkCallback(networkCallback)
    }

    override fun onDetachedFromWindow() {
        connectivity.unregisterNetworkCallback(networkCallback)
        super.onDetachedFromWindow()
    }
}
