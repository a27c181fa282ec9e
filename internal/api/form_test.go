package api

import (
	"errors"
	"io"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"testing"

	"tidewatch.example/tidewatch"
)

func TestAFormIsNotStoredAsAValue(t *testing.T) {
	put := route{pattern: "POST /v1/values", handle: func(http.ResponseWriter, *http.Request) error { return nil }}
	for _, kind := range []string{multipart.NewWriter(io.Discard).FormDataContentType(), "multipart/form-data;charset=utf-8;boundary=x"} {
		r := httptest.NewRequest(http.MethodPost, "/v1/values", nil)
		r.Header.Set("Content-Type", kind)
		if err := put.strict(httptest.NewRecorder(), r); !errors.Is(err, tidewatch.ErrBadRequest) {
			t.Errorf("%s gets %v", kind, err)
		}
	}
}
