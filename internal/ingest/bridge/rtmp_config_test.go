package bridge

import "testing"

func TestVideoConfigMayHaveADamagedExtension(t *testing.T) {
	const config = "\x01\x64\x00\x1f\xff\xe1\x00\x02\x67\x64\x01\x00\x02\x68\xee"
	const expected = "\x00\x00\x00\x01\x67\x64\x00\x00\x00\x01\x68\xee"
	for _, extension := range []string{"", "\xfd\xf8", "\xfd\xf8\xf8\x05"} {
		var converter rtmpVideoConverter
		if converter.setAVCConfig([]byte(config + extension)); string(converter.avcParameterSets) != expected {
			t.Errorf("extension %x: parameterSets = %x, expected %x", extension, converter.avcParameterSets, expected)
		}
	}
}
